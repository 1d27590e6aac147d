# Nodes lose a sole catalog replica that has moved

**Open.** A restart of the nodes after the recovery ends it.

**Found by** a model, which copied a cluster to other addresses on real processes.

**How it showed.** `catalog recover` succeeded, and the intake nodes stayed unready until their restart.

**Cause.** A sole replica elects itself at any address. Before the recovery it announced its old topology as current, so the nodes replaced the cluster file's address by the former one, where nothing told them of the recovery.

**Attempt.** The commit "Keep a moved sole replica unready until its recovery" made such a replica refuse requests. `StoredFormatIT` then failed, because it opens stored catalogs at another port.
Any other spelling of a working address would have stopped a running cluster too, which is worse than this bug. So that commit was undone.

**Test.** `ClusterIdentityTest.nodesKeepTheNewAddressOfAMovedSoleReplicaUntilItsRecovery` is expected to fail.
