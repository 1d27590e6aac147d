# A catalog disk from before a restore brought back an older version

**Found by** an independent tester (a model) of the operator's tools. One replica returned on a disk from before the loss of the catalog and its restore. Rule changes failed, and after restarts a
version without the newest ban was served.

**Cause.** Every catalog is the same Raft group, and a restored one starts again at term 1. The old log looked newer, so its replica was elected.

**Fix.** Each Raft message carries the id of the sender's catalog, and a replica drops those of another. A replica takes part only after it has applied enough of its own committed entries to know that id,
which also works for the disks of earlier releases. It forgets a topology that such a peer gave it while it started. At first it did so only once it was current, and the tester's script showed a
restarted majority that asked the witnesses about the wrong catalog.

Reading the id from the log's first command was rejected, because that entry may never have been committed. Telling the minority to empty its disk was rejected, because it may be the current one.

**All replicas on such disks.** A second tester showed that they agree with each other, so they served version 1 after 1002, and the witnesses replaced their records. A recovered topology now lists the
catalogs that it supersedes. A witness refuses their topology and stops their replicas, and the override takes over its record. Recoveries under 0.2.0 left no such list.

**Tests.** `CatalogRecoveryTest.disksFromBeforeARestoreServeOnlyAfterAnOverrideThatKeepsRevocations`, `RatisLogIT.diskOfAnEarlierCatalogTakesNoPart` and `CatalogRecoveryTest.startingReplicaForgetsTheTopologyOfAPeerOnAnEarlierCatalogsDisk`.

**Cost.** 10 bytes in each Raft message. The operator must empty that disk.
