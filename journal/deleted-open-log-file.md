# Deleting the current decision log file left no gap

**Found by** an independent tester (a model) of recorded histories, by reading. An operator may do this to free a full disk.

**Cause.** The coordinator went on writing to the unlinked file, and then reused its number. Its verdicts, and all later ones up to the next rotation, were missing with no gap.

**Fix.** Each append and sync checks that the file exists, and otherwise starts one with the next number. A search syncs first, and reports the missing number as a gap.

**Cost.** One `stat` for each write.

**Limit.** Deleting the newest files while the coordinator is stopped is like replacing its disk, and is not noticed.

**Test.** `DecisionGapTest.coversTheVerdictsOfAFileThatWasDeletedWhileItWasOpen`.
