# Replicas that restarted together copied the same scans around a cycle

**Found by** an independent tester (a model) of the scan storage under faults.

**How it showed.** Four intake nodes restarted while a backlog was uploaded. For 92,000 scans, they copied up to 407,000 rows each, filled 390 MB, and answered no sweep. In the tester's runs that lasted for minutes.

**Cause.** A merge listed its own keys once, and then read the peer's log up to its current end. Seconds from before a restart have no cache that removes duplicates.
So a row that arrived meanwhile was appended by one replica, read as new by the next, and so on around the cycle of merges.

**Fix.** A merge's listing ends where the peer's log ended at its first page, which covers every row that it needs. The keys that it copies are added to its set, up to the set's limit, so it also copies few of a peer's duplicates.

A row that both a coordinator and a merge deliver at the same moment can still be in a log twice. Sweeps remove such duplicates.

**Tests.** `MergeLimitsTest.copiesNoRowAroundACycleOfReplicasThatRestartTogether` and `recoversWhileThePeersLogsGrowFasterThanTheyAreRead`. In five rounds of the tester's script on real processes,
a replica copied at most 38,092 rows, its disk grew by about 26 MB a round, and every sweep had all scans.

**Cost.** One field in a merge's cursor, and up to 32,768 more keys in each of a node's two merges.
