# Recovery of scan replicas

**Problem.** A replica can return with an old or empty disk and cannot tell. P8 must hold with one such disk per group, also when the
whole group restarts and one machine stays dead.

## The invariant

A ready replica holds every confirmed row whose quorum counted its acknowledgement. An intact disk has them already. For a bad one, the
row is on W − 1 of its N − 1 peers, whose disks are intact, so any N − W + 1 peers include one. The rule is therefore the same
for a single restart and a whole-group restart, and it does not matter whether those peers are ready.

That leaves a write that is in flight during the merge. Incarnations fence it, in the manner of crash vectors.

| Incarnation as | Why not |
| --- | --- |
| A timestamp | P8 may not depend on clocks |
| A counter on disk | An old disk repeats it |
| A random id | A peer cannot tell a delayed announcement from a newer one |
| **A counter with random low bits, registered with a quorum** | Chosen. It costs a round trip and two state saves before the first acknowledgement |

## Digests

A digest is the count and key sum of a second's rows, duplicates included. Equal digests still imply equal sets, so safety needs no exact
removal of duplicates. Unequal duplicates would make every repair round fetch the second again, so a replica remembers the peer's digest that
it last merged. Correcting the digest after a merge was rejected: a mistake there would hide a missing row.

## Purging

Judging by the wall clock alone loses data on a forward step. Asking the peers' clocks fails when all step together, as on one
machine. A segment now also has to be a full retention old in uptime, which each block records. The cost is that copied rows stay up to twice as long.

## What went wrong

- **Two empty disks vouched for each other.** A node learns that it lost rows when a peer remembers a higher incarnation. An empty node
  proposed counter 1 with fresh random bits, which beat its first life's counter 1 half of the time. A scripted test caught it. An empty node now asks with
  incarnation 0 first.
- **Recovery starved under loss.** One of the first 600 random seeds (N = 3) never had a read quorum during its 200 s of faults. Each run of
  consecutive differing seconds cost a query, and each lost message 500 ms. Fetching across gaps of up to 1,024 rows raised the sweeps with a
  read quorum from 1,923 to 5,869 on 20 seeds, by itself.
- **A stale cursor hung a peer.** At least two of 1,000 random seeds never ended. A merge's cursor is an offset into the peer's cache, and only the
  requester checked for a restart, after the peer had already read from the middle of a row. The peer now refuses a cursor of another incarnation.
- **A torn commit looked like corruption.** In a zero-filled file, power loss can persist a commit's later pages only. Blocks now record where their commit starts.
- **A second with 600,000 rows takes 6 s per peer** to merge, because the key set is bounded and the second is read in 16 partitions. It was left so, as was a start's reading of every segment: both only delay readiness, and an unready replica answers no read.

## Do the tests notice?

With those fixes, 1,000 seeds pass, in which 310,201 sweeps had a read quorum and were checked.

Five defects were injected, one at a time, with 24 random seeds.

| Defect | Scripted tests that failed | Seeds that failed |
| --- | --- | --- |
| No sync in a commit | 2 | 24 |
| Merge from one peer fewer | 3 | 16 |
| Purge by the wall clock alone | 3 | 24 |
| A duplicate is acknowledged during its first copy's sync | 3 | 1 |
| A superseded acknowledgement still counts | 3 | 0 |

The random test does not find the last one: the interleaving is too narrow, and repair hides it within seconds. Only the scripted tests guard it.
