# Versioned configurations of a replica group

**Problem.** A group had no version. The length of a list stood in for one, and a peer was its index in that list. So a group could only append a replica:
a dead node was never replaced, and no quorum could change for a zone.

## Options

| Option | Why not, or why |
| --- | --- |
| Switch at a log position, as single-writer logs do | A group has many writers, and a late scan can have any time |
| Joint quorums during a change | The old quorum has no spare member exactly when it is being repaired, and none at all with two dead members |
| One member at a time | A shrink after a zone's loss needs two steps, each of which waits for a write quorum with no spare. Two dead members of four cannot be replaced |
| **New members at once, and a copy from a fenced source quorum** | Chosen. One operation covers growth, replacement, removal and other quorums, and replaces the special case of [a third replica](../bugs/disk-lost-during-growth.md) |

## Why it is safe

Let s = N − W. The invariant is that at most s serving members lack a confirmed row. A change from s to s′ keeps it as follows.

- An earlier row is missing from at most s sources, so any s + 1 of them have it. Those s + 1 answer only in the new epoch, which leaves fewer than W that could confirm another.
- A joining member answers only for copied seconds, so during the change at most max(s, s′) answering members lack a row. That is why R is the larger of the two.
- The change completes when W′ members have every earlier row, so at most s′ lack one. This step is what makes a shrink from 6, 4, 3 to 4, 3, 2 safe: a row can be on only two survivors before it.
- A source that restarts meanwhile recovers twice: from s′ + 1 members, and from s + 1 other sources. In that shrink, these are the three other survivors, so one further disk may be lost.
- A superseding change takes the nodes that are both sources and members, and the larger source quorum. That covers both earlier epochs. If no source is then spare, a row may have one copy left, which counts as the one lost disk.

`models/group.pml` checks one row, with a restart on an old or empty disk, purges, and a forced recovery of the catalog. All 17 naive variants fail.

| Scenario | States without a restart | With one |
| --- | --- | --- |
| One replacement in 4, 3, 2 | | 3.4 million |
| Two successive or superseding replacements | 7.0 million | Not run |
| Removal and return of a member | 1.8 million | Not run |
| Two members at once | 0.3 million | Unfinished after 150 s |
| 2, 2, 1 to 4, 3, 2 | | 2.2 million |
| 6, 4, 3 to 4, 3, 2 | 1.7 million | 31.8 million, in 7 minutes. `models/check` runs the 2.4 million in which the lost zone learns nothing |

## What went wrong

- **Persisting the epoch is not a fence.** A source that is emptied forgets it, and can recover from two stale peers and confirm a stale writer's row. Requiring most peers to know the epoch would prevent the repair of two dead members. A node now pins the topology at its start, and a copy pins before it begins.
- **Spin rejected the first design.** A restarted member merged two peers before they had copied, then learned that the change was complete, and found that two peers were enough. A recovery now starts again at the completion (`KEEP_MERGES`).
- **Incarnations outlived their membership.** A node left, was emptied and joined again. A peer's old disk then reported its earlier incarnations, and it counted as a second lost disk. That stopped 6 of the first 60 seeds of `RandomFaultTest`. Forgetting them only on joining nodes was not enough. A node now forgets every peer that may have left in between.
- **Writes paused for a retry of 100 ms.** A replica now holds a message of a later epoch until it has pinned, and an acknowledgement until it has registered. A coordinator pins when a replica calls its batch outdated.

## The copy

35 million rows (3.0 GB, in the page cache), on eight real processes that shared five cores of a busy machine with checked screens and sweeps. Each row of the table is one run, and adds to the previous one.

| Change | Seconds | CPU seconds of the joining node |
| --- | --- | --- |
| The merge of a recovery, in time windows | 50.6, with a profiler for 12 s | 40.5 |
| No set of keys for seconds without local rows; free space checked concurrently | 39.7 | 25.0 |
| Old seconds bypass the cache | 38.0 | 19.3 |
| Pages of 768 KiB instead of 256, each fetched during the previous one's commit | 18.0 | 14.1 |

## An independent test

A model that had not written the code read the protocol, and recorded histories on real processes: 7 or 9 intake nodes, 400,000 stored scans of 600 bytes, and copies of several seconds.
During repairs, rebalances and four losses of a zone, it killed, paused and emptied sources, destinations, coordinators and the catalog leader, and returned old disks.
Its 12,900 answered sweeps had to contain 9.7 million confirmed rows in all, and none was missing or repeated. Of 66,000 stores, 5 failed, each on a connection that broke.
A restore of a backup from before two repairs, and a run that adopted zones, decommissioned a node and changed the catalog from three to five to three replicas, had no violation either.

| Finding | Change |
| --- | --- |
| A node that lost rows and was then replaced kept that record. When it joined again and restarted, it counted as a lost disk, and two such nodes stalled a change until `accept-loss`. Seed 32 of `RandomFaultTest` showed it; the build runs 8 seeds | A node forgets the losses of a group that it has left |
| A running node kept the catalog replicas of its start as the witnesses of its disk. After those were replaced, no witness heard of its writes, and a start could wait for a removed one forever | It follows the topology |
| Superseding a change because one joining member had died dropped the leaving sources, and could leave no spare one | The change completes without that member once W have copied, and an ordinary change replaces it |
| **Spin rejected the first form of that.** The member then served without the rows, which the new quorums allow, but a sweep from before the completion could read it and a member that had not copied yet | Such a member recovers first, and so does one that has skipped a configuration (`NO_LATE_MERGE`) |
| With N = 3, each member registered with both peers in each epoch, so one dead member stopped the writes of a change | The first incarnation in an epoch invalidates no acknowledgement, and needs only one peer that every later start asks |
| A loss that ended by expiry let peers trust the replica up to 15 s before it raised its watermark | Both happen in one step |
| A destination with a premature watermark could never finish its copy | It reports no spare space. Sources with one still delay a copy until the retention has passed it |

## Limits

- Deleting a group's rows from a shared segment would need compaction. They expire instead.
- A replica with a full disk cannot [hand its rows off](../bugs/full-disk-handoff.md) during a change, and waits for the completion.
- After a forced recovery that lost a change, a member that knew it refuses to serve. Members that never knew it can answer, so the catalog must refuse the sweeps of earlier scans.
