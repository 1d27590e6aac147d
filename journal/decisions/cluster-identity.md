# Which disks belong to a cluster

**Problem.** Disks were compared by catalog id and `original_catalog_id`. The first changes at a recovery, and a restore copies the second from its backup, so neither names a set of disks.
Three patches had followed: compare addresses, exempt restored clusters from that, and exempt every cluster between a forced recovery and `accept-loss`. Each left a way for a foreign disk to join, or to halt the catalog.

**Decision.** A cluster id names the disks. It is the catalog id of the first start, a recovery stores it, and a restore leaves it alone (`ClusterIdentities`). A cluster that was never recovered needs no stored field, so disks of 0.5.0 are exact too.

A new id can also be a successor's. That needs a node which its start did not survey: a first start needs every node of the file to be empty. So a restore names its backup's cluster as a predecessor only after a forced recovery
without any record, or if it adds the backup's members. The relation is directed, so two successors of one cluster are unrelated.

The options were compared by reasoning, and only the last was built.

| Option | Why not |
| --- | --- |
| Compare addresses | Containers and local clusters have equal ones |
| An id in the cluster file, or a hash of the cluster secret | A copy of a cluster usually starts from a copy of those files, and the secret can change |
| Every restore names its predecessor | A staging copy would accept production's disks |
| Let silent nodes join after a forced recovery without records | Nothing tells them from foreign ones. They now wait for the restore, or for the operator |

**Recoveries.** Without a majority of related records, a forced recovery took the newest topology of any cluster. It now takes the cluster with the most disks (`RecordedClusters`).

**Skipped epochs.** `descendsFrom` compared the backup's epoch with the highest one that the last recovery had found, which a second recovery raises past every backup. Each recovery now records the range that it skipped.
The first version did so only for forced ones. The test failed, because an empty catalog recovers by itself before the operator forces it.

**A repeated recovery.** An independent tester (a model) forced two recoveries without records from one backup. The intake nodes had joined the first, so the second refused them as a sibling's, and its first advice was an empty disk.
Their records equal those of a real sibling that was made in the same way, so no comparison of topologies can tell. What differs is that an own disk has not moved.
A witness now stores a hash of the machine's id and its file's path with each topology. A cluster that has not surveyed every disk (`has_unsurveyed_disks`) accepts a disk of its catalog whose address and location are unchanged (`DiskOwnership`).
The same rule admits a node that missed a restore by 0.5.0, by its address alone.

| Option | Why not |
| --- | --- |
| Accept every successor of the backup's cluster | A copy that was made by a forced recovery would join |
| The address alone | Two clusters in separate networks have equal ones |
| The location, without the flag | A first start proves that every node was empty, so a disk that appears later is another cluster's |
| Take a record without a location as unmoved | The first version did, and accepted a sibling's disk in `forcedRecoveryIgnoresTheNewerRecord…`. That now needs a record from before cluster version 7 |

**Copies from disks.** Such a copy needs a recovery to change its addresses. A record that shares no address with the topology is therefore foreign, unless it has promised a recovery since.
A leader's request used to move a witness into the leader's generation, which looks like a promise, so it no longer does for such a record.
The cost is that an own disk which missed a move of every node is refused, until its `witness` files are deleted.

At equal addresses no rule is exact. Take a snapshot, run the node, and put the snapshot back: the catalog must accept that disk as old. A copy's disk is that snapshot after other starts, and the catalog's memory of starts can be lost too.
Its incarnations have random bits, so it counts as old and recovers this cluster's scans; the fault is the other scans that it adds. A new cluster id whenever the catalog's location changes would refuse the copy's disks in the original,
but not the reverse, and every restored snapshot would fork the id. It was not built.

**Limits.** Copies of disks at equal addresses share the id. A topology that was recovered before cluster version 7 is compared as before until the finalization. A forced recovery whose only record is foreign continues that cluster.
A copy that was made by a forced recovery without records, at the same addresses and locations, cannot be told from a successor.
