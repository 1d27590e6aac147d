# A replica with a later snapshot does not catch up after an override

**Found by** an independent tester (a model) of the catalog, with three and five replicas. A majority had started on old disks under the override. A returning replica reported no divergence,
and received no entry even on an empty disk, until the leader restarted. No change was lost.

**Cause.** Ratis's follower rejects entries at or below its commit index, and asks for the entry after that index. After an override, that can exceed the leader's log, but `LogAppenderDefault` adopts it.
Later heartbeats name no previous entry, so any log accepts them, even an empty one.

**Fix.** `GuardedRpc.appendEntries` caps a rejection's next index at the leader's own, which is where a new leader starts. The next heartbeat names an entry of the override's term,
so the follower reports the divergence, and an empty log rejects it. The cap raises no match index, so it commits nothing. It costs one read of the log's end per rejected append.

**Test.** `RatisLogIT.replicaThatCommittedBeyondTheTrustedLogReportsDivergenceAndCatchesUpOnAnEmptyDisk` times out at "catching up" without the fix, and passed 30 of 30 repetitions with it.
On real processes, the tester's script and its control pass with five replicas, and its variant with a paused replica passes with three.
