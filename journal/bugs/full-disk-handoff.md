# A full disk that lacked many rows refused reads (STO-5)

**Found by** an independent tester (a model) of [starts on a full disk](full-disk-prevents-start.md).

**How it showed.** An intake node restarted on a full disk, and lacked 20 MB of its peers' scans or had a damaged segment. When two peers then stopped, sweeps failed, although two replicas were running.

**Cause.** A restarted replica cannot tell rows that it missed from rows that it acknowledged and lost, so it copied them all before it answered. It had no space for them.

**Fix.** Such a replica asks its peers to take over its part in the write quorums. Each merges from N − W others, which with itself include a holder of every row that the replica has acknowledged. Once W peers have those rows on disk, they are a write quorum of each,
and the replica is like one that missed the writes. It then counts in any read quorum, whatever its disk lacks, and inherits the watermarks of those merges. The request carries the new incarnation, which fences the writes in flight as in any recovery.

| Alternative | Why not |
| --- | --- |
| Trust a disk that the catalog replicas and coordinators show to be current | They can miss the last second, so one old disk could cause a wrong answer |
| Record, when the disk fills, that the incarnation acknowledges nothing more | It is safe, but covers neither a disk that fills while the node is down nor a damaged one |
| Skip the seconds for which W peers report equal digests | A duplicate row keeps digests unequal, and the first merge has already filled the buffer |

## Why it still refuses while a peer is down

The handoff needs W ready peers that can write: all of them with the default quorums, and more than a group of two has. Without them, REC-1 requires the refusal:

1. In run A, replicas 0, 1 and 2 confirm a write while 3 is down, and 0 returns on a full disk from before it. In run B, 1, 2 and 3 confirm it, 3 stops, and 0 returns on a full, intact disk.
2. If the coordinator has crashed, replica 0 and everything that it can reach have the same state in both runs.
3. If it answers in B, it answers in A. There, the write is on two disks while 0 counts as recovered, so 0 and 3 can be a read quorum without it, or the sources from which a replaced disk of 1 recovers.
4. It can hold the rows only on disk or in memory, and both are bounded while the rows are not. Relaying them needs R peers, which answer the sweep themselves.

**Tests.** In `DiskFaultTest`: `answersReadsAfterStartingOnAFullDiskThatLacksMoreRowsThanItsMemoryHolds`, `…WithADamagedSegment`, `answersReadsOnAFullOldDiskOnlyOnceEveryPeerHasWrittenItsRows`, and the expected failure `…ThatLacksRowsWhileAPeerIsDown`.
On real processes with a full tmpfs, both cases now list every scan from the full node and one peer. A variant of `RandomFaultTest` with longer-lasting full disks and no buffer for them passed 400 seeds, with 1,095 handoffs.

**Cost.** One further merge on each peer, and a few bytes in each repair message.
