# Nodes never found a sole catalog replica that had moved

**Found by** a model, which copied a cluster to other addresses on real processes.

**How it showed.** `catalog recover` succeeded, and the intake nodes stayed unready until their restart.

**Cause.** A sole replica elects itself at any address. Before the recovery it announced its old topology as current, so the nodes replaced the cluster file's address by the former one, where nothing told them of the recovery.

**Fix.** A sole replica whose address differs from its topology's is not current, and its status names `catalog recover`.

**Test.** `ClusterIdentityTest.nodesKeepTheNewAddressOfAMovedSoleReplicaUntilItsRecovery`.
