# One empty replica replaced a running catalog (K85)

**Found by** an independent tester (a model). A catalog grew from one replica to three, and the first lost its disk and restarted with its first cluster file.

**Cause.** The leader of an empty log recovers by itself. Its election proves only that the replicas of its own file are empty, and the recovery dropped all others unasked.

**Fix.** That recovery waits while the witnesses' topology has a replica that the file lacks, names those replicas, and probes them. A replica of a later generation answers, and the empty one joins it.

**A second path.** The blank log has stored its one-member Raft configuration. After a restart with the right file it would elect itself again, now with no replica missing from the file.
A log without a command whose configuration differs from the file is therefore discarded.

**Rejected.** Letting a plain `catalog recover` confirm the loss. During a partition it would delete acknowledged changes without `--force`.

**Tests.** `ClusterFileMismatchIT.emptyReplicaWaitsFor…` and `emptyReplicaJoinsALaterGeneration…`.

**Cost.** A restore on new machines must keep the replicas' ids, or be forced.
