# A forced recovery made a full disk's purge the bound

**Found by** an independent tester (a model), on real processes.

**How it showed.** One full disk missed an increase of the retention and purged. After a forced recovery it was ready with 0 rows, and a decommission then dropped the scans from the intact replicas. Recalls answered 200 with 0 of 100 scans.
A second increase did the same while a dead member kept the retention unconfirmed.

**Cause.** A report did not say whether its purge had a pin, and the highest report became the bound. Only the node's own test for a premature watermark kept such a purge out. That test is off while the retention is unconfirmed, and uses the previous retention while an increase is pending.

**Fix.**

- A node that knows its purge to have missed an increase reports no purge. Any other purge without a pin has its own field in the report.
- The leader adopts that field if the purge preceded the increase, by the estimate that it uses for silent nodes. It also adopts it if all nodes report and no intact disk has an earlier scan, so a cluster whose disks have all purged keeps answering.
- That estimate uses the longest recorded retention. Each report used its own, so a disk that had missed a lost increase could raise it.
- While an increase is pending, a merge from a peer with such a purge does not count. The receiver would inherit the watermark, and report it as pinned.
- While the reports after a forced recovery are pending, a pin counts as none, because its retention may be too short.

**Rejected**, by reasoning. If every node with such a purge stayed silent, an increase would never end once most disks had been full, although their purges were legitimate.

**Tests.** `RetentionBoundTest.unpinnedPurgeAfterAnIncreaseDoesNotBecomeTheBound`, `nodeThatMissedAnIncreaseDoesNotPurgeByARecoveredRetention` and `purgeOfEveryFullDiskBecomesTheBound`, two in `RetentionReportsTest`, and the tester's script.

**Cost.** Two fields in the report. A recovery beside such a disk waits for the end of the increase, normally at most 5 s.

**Limits.** The estimate restarts at an election, so an increase that is pending across one can still adopt an earlier purge. A recovery to cluster version 6 has no reports, and forgets the increase by which peers recognize such a disk.
