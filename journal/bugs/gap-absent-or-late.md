# A gap was absent, or started too late (K117)

**Found by** an independent tester (a model). An unreadable spool file gave no gap, and hung recall jobs. After a slow write and a power loss, the gap started 10 s after the lost records. A lookup from before a purge had no gap.

**Cause.** The spool retried a read for ever, and the barrier of jobs waited for the files of earlier runs. The confirmed time ignored a running write. A lookup raised its start without saying so.

**Fix.** Three failed reads report a gap, and the reads go on. A barrier waits only for this run's files, and a job that waits for it has a stall reason. Leftover files count in the backlog. The confirmed time includes the running write, and is saved at once if the clock steps back. A lookup has the same expiry gap as statistics.

**Test.** `FileSpoolTest.unreadableFileIsAGapHoldsBackNoBarrierAndIsShippedOnceItIsReadable`, `gapOfAPowerLossCoversARecordWhoseFileTookLongToWrite` and `GapTest.lookupFromBeforeAPurgeHasAGap`.

**Cost.** None measured.
