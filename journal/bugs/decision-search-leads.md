# Five leads on the decision search

**Found by** independent testers (models), who had no time to reproduce them, and for the last by a test.

| Lead | Cause | Fix | Test in `DecisionGapTest` |
| --- | --- | --- | --- |
| A scan dated outside the years 0 to 9999 came back as a gap | A screen judges it, and an offset reaches such a year even in RFC 3339. The reader accepted only four digits | It parses the scan's time as it was written | `returnsAScanOfAnyYear` |
| Eight searches over a 40 MB record took 3.4 GB | Each of up to 128 searches kept its last line and all findings of one time, whatever their size | They share a limit, and a record past it is a gap at its time. A longer line is checksummed in passing, so it costs other parcels' searches nothing | `concurrentSearchesShareTheMemoryForALargeRecord`, `reportsARecordPastTheMemoryLimitAsAGapOfItsParcelUnlessItIsDamaged` |
| A damaged line's gap was too short with several loops | The lines were out of order | [Format 3](decision-gaps.md) had already fixed it | `coversEachDamagedLineOfTwoLoops` |
| Four results had their verdicts in the log, but not their `query_id` | See below | None needed | |
| A search that timed out in a log of 0.2.0 did not advance | Any unread line of format 2 can be older than the last one read, so the gap started with the run | The coordinator remembers the earliest time of each such file. One abandoned search reads on to learn them | `continuedSearchesOfARotatedFormat2LogAdvanceAndReturnEveryRecord` |

**The missing ids.** A query sends its result and queues its records in one step of the event loop, with the one id that it has, and the client takes that id from the same result. So an answered id is missing only if its record was
lost, which is a gap. Each attempt of a Java client's screen has its own id, so a hedge on another coordinator can leave the same verdicts under an id that no caller saw. That fits the report, but is an inference.
On real processes, with two coordinators paused in turn, all 2,972 answered ids were logged.

**Rejected for format 2.** A bound from the lines read so far is a guess, since a stalled loop could hold its batch for any time. A position encoded in the gap's nanoseconds would be applied to the other coordinators' logs too.

**Cost.** Concurrent searches for a parcel with a record of many MB get a gap where they got the record or exhausted the heap. Until the files of format 2 have been read once, a search in them still cannot continue.
