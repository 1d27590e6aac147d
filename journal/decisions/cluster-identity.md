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
Their records equal those of a real sibling that was made in the same way, so the refusal stays. The message now leads with the step that keeps the scans.

**Limits.** Copies of disks share the id. A topology that was recovered before cluster version 7 is compared as before until the finalization. A forced recovery whose only record is foreign continues that cluster.
A copy that was made by a forced recovery without records, at the same addresses, cannot be told from a successor.
