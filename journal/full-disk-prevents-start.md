# An intake node did not recover on a full disk, or in many groups (K35)

**Found by** an independent tester (a model) of the scan storage.

**How it showed.** Nodes on full disks exited at each start, so they neither answered reads nor purged. A node in 24 groups ran out of memory at each start.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| Every start copied the scorers again | The scorer archive reuses a verified copy |
| A merge waited for its rows to be durable, so a full disk that lacked one row of a peer never answered a read | If the disk is not known to have lost rows, merged rows stay in the writer's buffer, and reads list them first. The next start merges again. Writes are dropped meanwhile, to leave that buffer to the merge |
| A full disk that was known to be old or empty still waited for its rows to be durable | Its rows stay in the buffer too. Until they are written, its state keeps the loss, and no peer relies on it. Only a damaged file still needs them durable |
| All groups merged at once, with about 14 MiB each | Two merges of a node read rows at a time. Comparing digests needs no permit |
| Up to 32 MiB of free chunks were outside the cache's limit | They count against it |

**Why a node that lacks more refuses reads.** The buffer holds about 4 MiB. A full disk that lacks more than that of too many peers refuses until it has space, and that is the only correct answer of its own:

1. After a start, the node cannot tell rows that it missed from rows that it acknowledged and lost with an old disk. A read quorum of it and a peer that missed them relies on it for the latter, so it must list them all.
2. It can keep them only on disk or in memory, and both are bounded while the missing rows are not. A larger buffer or a reserve file only moves the limit.
3. So it could only relay the rows of the N − W + 1 peers that it merges from. That is R peers: when they have recovered, they are a read quorum themselves, and the sweep is answered without it.

The replicas that have more rows still recover, because they can merge from those with fewer.

The manual still promises that a full disk answers reads, so this is a known issue. Two further options were thought through, and not built:

| Option | Why not |
| --- | --- |
| Skip the merge once the catalog replicas have shown that the disk is current | They miss the last second under load, so one old disk could cause a wrong answer where there is now a refusal |
| Skip the seconds for which W peers report equal digests, because a write quorum has them without this node | It is safe, but needs every peer at the start, so it helps only if two of them stop afterwards. With one peer down, the refusal stays |

**Tests.** `DiskFaultTest.answersReadsAfterStartingOnAFullDiskThatLacksRows`, `answersReadsOnAFullOldDiskButVouchesForNoPeerUntilItHasWrittenTheRows`, the expected failure `…ThatLacksMoreRowsThanItsMemoryHolds`, `leavesReadsToItsPeersWhileAFullDiskLacksMoreRowsThanItsMemoryHolds` and `hasAReadQuorumAfterStartingOnFullDisksOfVeryDifferentSizes`;
`MergeLimitsTest.copiesRowsOfOnlyAFewGroupsAtATime` and `countsFreeChunksAgainstTheLimitOfTheCache`.

**Cost.** A node in many groups copies their rows two groups at a time.
