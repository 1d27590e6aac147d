# A replica with a later snapshot does not catch up after an override

**Found by** an independent tester (a model) of the catalog, with three and five replicas. A majority had started on old disks under the override. A returning replica reported no divergence,
and received no entry even on an empty disk, until the leader restarted. No change was lost.

**Cause, by reading.** The follower rejects an append with a next index beyond the leader's log, which Ratis adopts. Later heartbeats name no previous entry, so any log accepts them.

**Open.** No fix was tried, and no test shows it yet. `GuardedRpc.appendEntries` could cap that index at the leader's own.
