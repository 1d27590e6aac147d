# One lost disk stopped the sweeps of a growing group

**Found by** an independent tester (a model) of the growth of replica groups.

**How it showed.** One of a group's two disks was emptied while the third replica was copying. Sweeps got 503 until `accept-loss`, although the other disk had every scan.
If the node died instead, the third replica never finished.

**Cause.** The new replica recovered like a lost disk, from two intact peers. So did the emptied one, and each waited for the other.

**Fix.** A new replica has lost nothing. Every confirmed row that it has not acknowledged is on both of its peers, so one intact peer is enough. Once it is ready, the emptied replica has two.

| Hazard | Guard |
| --- | --- |
| The disk is not new but emptied, and had acknowledged rows | An incarnation acknowledges only after both peers have stored it, so the intact one reveals it. So do the catalog replicas |
| The new replica restarts during the copy | Its state has `is_joining`, which any other evidence of a loss clears |
| It restarts on an old disk that nobody notices | After a restart, it also merges from the other peer, whether or not that is intact |
| One of its own files is damaged | It needs two intact peers, as before |

The other steps need no such rule. From one replica to two, the lost disk was the only copy. From three to four, two intact peers remain.

| Alternative | Why not |
| --- | --- |
| Copy before the quorums change | The rows since the copy still need a merge after the change, which only shortens the window |
| A step through W=3 | The group would then change its quorums without changing its size, by which stale nodes are recognized |

**Tests.** In `GroupGrowthTest`: `recoversFromTheLossOfOneDiskWhileTheThirdReplicaCopies`, `hasAReadQuorumIfOneOfTwoReplicasStopsBeforeTheThirdHasRegistered`, and the cases named `refusesReads…` for the hazards.
On real processes with 40,010 scans and slowed reads, the sweep got 503 before the fix, and all scans after it.

**Cost.** One field in the state files. [Group configurations](../decisions/group-configurations.md) later replaced this special case and its field.
