# A cluster that was copied from disks accepted its original's disk

**Found by** a model that reviewed the cluster id.

**How it showed.** Sweeps of the copy returned scans that only the original had stored.

**Cause.** Both have one cluster id, so the disk counted as one that had missed the copy's recovery.

**Fix.** A node refuses a record that shares no address with the topology, unless it has promised the recovery. A copy at equal addresses remains: [the decision](../decisions/cluster-identity.md) says why.

**Tests.** `ClusterIdentityTest.copyFromDisksAtOtherAddresses…`, and the expected failure `nodeRefusesTheDiskOfAClusterThatWasCopiedFromTheSameDisks`.
