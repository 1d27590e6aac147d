# A write quorum of one lost confirmed scans (K11)

**Found by** an independent tester (a model) of the scan storage.

**How it showed.** `cluster init --quorum 2,1,2` was accepted. One old disk then made a sweep answer 200 with 0 of 20 confirmed scans.

**Cause.** The validation checked only that the quorums intersect. P8 also needs two copies.

**Fix.** `cluster init` refuses W = 1 for N > 1, and an added station does not inherit it. The `Quorums` constructor still accepts it, because
existing cluster files must open. Such a group is no longer unsafe: the writer waits for two acknowledgements.

**Tests.** `ClusterInitializerTest.refusesAWriteQuorumOfOneForSeveralReplicas`, `ReplicaPlacementTest.addedStationsDoNotInheritAWriteQuorumOfOne` and
`QuorumWriterTest.confirmsNoSingleCopyInAGroupThatAnEarlierReleaseCreatedWithAWriteQuorumOfOne`.

**Cost.** An existing group with W = 1 confirms no write while only one replica runs.
