# Only the removed replica had the next generation's seed (K133, N23)

**Found by** an independent tester (a model) on real processes, and by seed 290000110. A removal committed on the removed replica and on one whose disk was then lost. The catalog stayed down.

**Cause.** The removed replica announced the generation, but never offered its seed.

**Fix.** A replica whose log has been empty and leaderless for 1 s fetches the seed from a removed replica that probes it (`SeedTransfer`). The seed counts as an old disk, so the rejoin's floor still applies.
It is written only if Raft has supplied nothing meanwhile, and keeps the term and the vote.

**The same mistake elsewhere.** A replica that failed to read its log took that for the absence of the seal, and left it for an empty one. It now retries for 10 s.

**Tests.** `SealProgressTest.removedReplicaSuppliesTheSeedThatNoOtherHas` and `replicaKeepsTheSealOfALogThatIsBrieflyUnreadable`, `GenerationDirectoriesTest`, the seed, and `models/seal-progress.pml`.

**Cost.** Two message kinds, which 0.5.0 drops. A replica with an unreadable log follows a seal 10 s later.
