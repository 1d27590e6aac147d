# Nodes refused their own disks after a repeated recovery

**Found by** an independent tester (a model). It was a regression of the cluster id.

**How it showed.** After two forced recoveries without records from one backup, every intake node stayed unready. So did a node that had missed a restore by 0.5.0 and returned after `finalize-upgrade`.

**Cause.** Each such recovery creates a cluster id, and the backup names only the first.

**Fix.** A disk of the same catalog joins if its node's address, machine and directory are unchanged. [The decision](../decisions/cluster-identity.md) has the options.

**Tests.** In `ClusterIdentityTest`: `nodeKeepsItsDiskWhenAForcedRecoveryIsRepeatedFromOneBackup`, `nodeThatMissedARestoreBeforeTheFinalizationJoinsAfterIt` and `nodeRefusesTheDiskOfACopyThatAForcedRecovery…`.

**Cost.** One field of the lineage, and one of the witness record. A disk that has also moved still needs the deletion of its `witness` files.

**A regression**, found by an independent tester (a model): at first every forced recovery enabled that rule. A restored cluster then admitted one disk of its backup's cluster, whose memory of higher incarnations made three intact peers declare a loss.
Now only a restore that names a predecessor enables it, and the finalization of a catalog that was recovered before it. Test: `forcedRecoveryWithRecordsAdmitsNoDiskOfTheBackupsCluster`.
