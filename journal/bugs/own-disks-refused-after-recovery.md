# Nodes refused their own disks after a repeated recovery

**Found by** an independent tester (a model). It was a regression of the cluster id.

**How it showed.** After two forced recoveries without records from one backup, every intake node stayed unready. So did a node that had missed a restore by 0.5.0 and returned after `finalize-upgrade`.

**Cause.** Each such recovery creates a cluster id, and the backup names only the first.

**Fix.** A disk of the same catalog joins if its node's address, machine and directory are unchanged. [The decision](../decisions/cluster-identity.md) has the options.

**Tests.** In `ClusterIdentityTest`: `nodeKeepsItsDiskWhenAForcedRecoveryIsRepeatedFromOneBackup`, `nodeThatMissedARestoreBeforeTheFinalizationJoinsAfterIt` and `nodeRefusesTheDiskOfACopyThatAForcedRecovery…`.

**Cost.** One field of the lineage, and one of the witness record. A disk that has also moved still needs the deletion of its `witness` files.
