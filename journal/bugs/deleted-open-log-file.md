# Deleting the current decision log file left no gap

**Found by** an independent tester (a model) of recorded histories, by reading. An operator may do this to free a full disk.

**Cause.** The coordinator went on writing to the unlinked file, and then reused its number. Its verdicts, and all later ones up to the next rotation, were missing with no gap.

**Fix.** Each append and sync checks that the file exists, and otherwise starts one with the next number. A search syncs first, and reports the missing number as a gap.

**Cost.** One `stat` for each write.

**Test.** `DecisionGapTest.coversTheVerdictsOfAFileThatWasDeletedWhileItWasOpen`.

## Corrections

Two independent testers (models) of this fix found more losses outside every gap.

| Case | Correction | Test in `DecisionGapTest` |
| --- | --- | --- |
| A copy takes the open file's name, as in a move to another disk | The same `stat` compares the inode and the size. The next header has the size that was written | `coversTheVerdictsOfAnOpenFileThatWasReplacedOrTruncated` |
| The files are deleted while the coordinator is idle, and it then crashes | `decisions.unlogged` stays until the stop is logged, so the next run reports a gap | `coversTheVerdictsOfAFileThatWasDeletedBeforeACrash` |
| A file before a backward clock step is missing or ends damaged, and an older one remains | The gap extends to `previous_files_end` after any loss, not only before the oldest file | `coversALostVerdictBetweenAnOlderFileAndABackwardStep` |
