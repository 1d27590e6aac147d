# A leader that no coordinator reaches (K32)

**Found by** an independent tester (a model) of the catalog. A leader that reached only its peers kept its leadership, and every rule change ended in `OUTCOME_UNKNOWN`.

**Cause.** Only the leader serves writes, and followers only redirect. One broken link did the same to one coordinator.

**Fix.** When the leader that others name has been silent for 1 s, the coordinator says so in its request. The follower that receives it asks for the leadership. The leader hands it over
if it has led for 2 s and has no append in progress.

**Rejected.** Stepping down when the witnesses are silent rotates leaders for as long as the other nodes are down, and misses the single link. Proxying through a follower would copy
each import twice, and leave an isolated leader without the workers' reports.

**What failed.** The report at first reached only the next replica in order. Another tester (a model) stalled that replica's disk, and every change failed. The follower is now chosen at random.
`RequestForwardingTest.everyFollowerHearsOfAnUnreachableLeader` covers that.

**Test.** `RatisLogIT.changeSucceedsWhileTheLeaderReachesItsPeersButNotTheCoordinator`.

**Cost.** Two fields in the wire protocol. Coordinators that each lack another replica can move the leadership every 2 s, while they send changes.
