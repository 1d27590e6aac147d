# A stopped node prevented the refusal after a rollback

**Found by** an independent tester (a model) of [the durable evidence of a rollback](restart-ends-rollback-refusal.md).

**How it showed.** Three disks lost their last commit while its coordinator was isolated, and all recovered. One node stopped, and the coordinator returned. A sweep on real processes answered 200 with 279 of 286 confirmed scans.

**Cause.** The other two had merged from that node before it could know of its rollback, so they counted it as intact. Only its own report corrected that.

**Fix.** When a replica that learned of its rollback late hears of a second rollback of the same start, it discards its merges from the peers that have restarted too. It refuses reads until it has merged from them again.
The state records that this was done, so a restart does not resume a refusal that has ended.

**Two stopped nodes** left the running ones with one old disk, and merges from two peers that had reported no rollback. One old disk after a plain power loss leaves the same evidence, and must not refuse reads.
Each start now has a vector: the end of every replica's log at that start, which the peers report in their status. A coordinator answers with its last acknowledgements from all members, so one running node can judge the stopped ones.
That adds 56 bytes to the state for each replica. Counting every replica behind the vector as lost, however late, would be simpler. It was not tried again, because it had [forced `accept-loss` after two successive faults](coordinator-knows-lost-commit.md).
`…ReturnsAfterTwoNodesHaveStopped` failed before that change.

**Tests.** In `LostDisksTest`, `…ReturnsAfterOneNodeHasStopped` failed before the fix. `answersReadsOfOneRolledBackDiskAfterTwoNodesHaveStopped` and `answersReadsOfTwoRolledBackDisksOnceTheStoppedNodeReturnsIntact` guard the availability.
On real processes, the tester's case gets 503, also after the third node starts on an empty disk.

**Cost.** With two rolled-back disks, which is outside A4, those two replicas refuse reads until the background repair has visited their restarted peers, at about 10 s for each, or until a stopped one returns. The state has 14 more bytes for each group.

**The manual kept the caveat for two stopped nodes (N2)** after this fix. `refusesReadsIfAllButOneRolledBackNodeStopAsSoonAsItIsReady` tries the earliest such stop, with four and six replicas, and needed no further change. The caveat is removed.
