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

The buffer holds about 4 MiB. A full disk that lacks more [leaves the rows to its peers](full-disk-handoff.md).

**Tests.** `DiskFaultTest.answersReadsAfterStartingOnAFullDiskThatLacksRows`, `answersReadsOnAFullOldDiskButVouchesForNoPeerUntilItHasWrittenTheRows`, `leavesReadsToItsPeersWhileAFullDiskLacksMoreRowsThanItsMemoryHolds` and `hasAReadQuorumAfterStartingOnFullDisksOfVeryDifferentSizes`;
`MergeLimitsTest.copiesRowsOfOnlyAFewGroupsAtATime` and `countsFreeChunksAgainstTheLimitOfTheCache`.

**Cost.** A node in many groups copies their rows two groups at a time.
