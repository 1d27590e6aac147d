# A restore hid the scans of an added station: the replicas' side (K9)

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The catalog was lost at the upgrade from 0.1.0, and restored from a backup that predated two added stations. A sweep answered 200
with 50 of 60 confirmed scans.

**Cause.** The restore had to guess the stations' groups, and no replica noticed that its rows were under another group id or station index.

**Fix.** Each segment's metadata lists the stations that it holds, decoded from one row of each station in each block. A node whose segments
disagree with the catalog refuses all reads and tells its peers, which refuse too. The peers matter, because a guessed group can have a read
quorum of nodes without any such row. The refusal ends when the groups match, the rows expire, or the operator creates `accept-loss`.

Peers ignore the warning of a node that knows fewer groups than they do. In the first version, one restart beside a stale catalog replica stopped all their reads.

The node stays ready until the catalog has a rule version, so that `cluster up` returns and the restore can run.

Storing each group's definition in the state files was rejected: the disks of both earlier releases lack it, and they are the case that was reported.

A second tester (a model) found that after `accept-loss` one station's sweep listed another's rows, and that merges copied them. Reads and merges now
compare the start of each row's payload with the station that its index stands for. That cost was not measured.

**If every node with such rows is down (N3),** the others cannot know. This entry first called that unfixable, because every reachable disk is as in a cluster that never had the station.
That overlooked the catalog, which does know that it was restored without a record. From 0.6.0 such a restore refuses earlier sweeps and recalls until `catalog accept-loss`, as a forced recovery already did. It costs the operator one command.
`CatalogRecoveryTest.restoreOverDisksWithoutARecordRefusesEarlierSweeps…` replaces the expected failure in `GroupDefinitionTest`, which had no catalog.

**Tests.** `GroupDefinitionTest`.

**Cost.** One decoded string for each station in each block, which was not measured.
