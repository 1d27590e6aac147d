# One silent node made an increase refuse unexpired scans

**Found by** an independent tester (a model). A gateway deleted spooled scans that no retention had expired.

**Cause.** With a silent intake node, the bound was the time of the others' reports minus the previous retention. Nodes that start a few seconds apart count as silent. After a forced recovery the previous retention was the cluster file's.

**Fix.** A purge needs a pin, so the bound is taken at the increase: the leader subtracts the rounds for which it has seen it pending, less three, at 0.9 s each. While the retention is unconfirmed, it uses the longer one that the reporters' disks record.
A full disk that has purged later [recovers from its peers](full-disk-purge-spreads.md).

A dead node keeps the retention unconfirmed, which is safe, but the disks then recorded no further increase. They now do once it is complete.

**Tests.** `RetentionReportsTest.silentNode…`, of which the first replaces a test whose clock stood still, and `RetentionBoundTest.recordsAnIncreaseWhileADeadNodeKeepsTheRetentionUnconfirmed`. The random sequences of `RetentionBoundTest` use the lower bound too.

**Limit.** A new leader counts from its election.
