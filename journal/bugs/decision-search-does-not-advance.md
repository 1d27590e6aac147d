# A continued decision search did not advance

**Found by** an independent tester (a model) of recorded histories. After one backward step of the clock, each continued search of a 900 MiB log returned the same gap.
So did a search whose deadline was too short for one file.

**Cause.** A search skipped only whole files at the start of the log, and stopped skipping at the first step.

**Fix.** After a file's first block, `LineSeeker` finds the search's start by bisection. It trusts only a line whose checksum holds, so a damaged time cannot make it skip a record.

Skipping further whole files was rejected. The gap of a crash shows only between the end of one file and the start of the next, and has no end if the clock stepped back.

**Limit.** The file that directly follows a step is read in full, because a record in it can report a loss at later times. After a seek, a damaged line is named by its byte offset.

**Tests.** `DecisionGapTest.searchFromATimeSkipsTheEarlierPartOfAFile` and `searchFromATimeIsNotMisledByDamagedTimes`.
