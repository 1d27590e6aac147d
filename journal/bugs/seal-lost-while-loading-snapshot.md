# A replica discarded the seal while it was loading a snapshot

**Found by** the simulator's random faults: in seed 280003474, a catalog generation never had a leader.

**Cause.** A seal removed the leader, and committed on it and on a replica that had just started on an empty disk. That replica had stored the snapshot but not loaded it,
so it could not derive the seed, and entered the next generation with an empty log. The third replica had been down, and lacked the seal.

**Fix.** A replica ignores a later generation while it loads a snapshot. Its next probe repeats the announcement. The simulated log now loads a stored seed at its next tick, even without a leader.

**Test.** That seed in `RandomFaultRunTest`. On Ratis, `RatisLogIT.replicaThatIsLoadingASnapshotStaysInItsGenerationUntilItHasReadTheSeal` blocks the load during a seal that removes the leader (N72).
