# Torn pages and lost ends in the scan store

**Problem.** A commit appended to the page that held earlier commits, and power loss can garble a page that is being written. Whatever
followed the last intact block counted as never acknowledged. On real processes, with the first 4 KiB of the segment overwritten on all four
replicas, a sweep returned 200 with 0 of 20 confirmed scans. The test disk had hidden this: its power loss only cut off unsynced bytes.

## Where a commit goes

| Option | Cost | Outcome |
| --- | --- | --- |
| Pad each commit to a page | By arithmetic, 3 times the disk space and read volume at 70 commits of 1.3 KB a second, and 9 times with 2 scans in a commit | Not built |
| Keep the last partial page in two alternating slots | A second page in many syncs, and readers must look in two places | Not built |
| A circular journal, with the segment's end only in memory | 17 to 19 µs less for each commit in a C program. Reads need that memory, and the last commit has one copy | Not built |
| **A circular journal, with the segment written through the page cache** | One more system call. [No measurable CPU on a node](scan-commit.md#a-node-at-larkspurs-rate) | Chosen |

The segment's page is still written again, but only while the journal has the durable copy of everything on it. A checkpoint syncs the
segment and pads it, so its synced pages are final. Large commits are checkpoints, and so are not written twice. The scenario above now
returns all 20 scans.

## Telling damage from an interrupted write

| Damage | Evidence |
| --- | --- |
| Inside a segment | A later block records where its commit started |
| At the end of the last segment | Each commit ends with a journal entry before its acknowledgement. That costs a large commit a second sync |
| At the end of an earlier segment | Its seal is missing |
| A whole file | Ids are consecutive, and the state files list the removed ones. Listing the existing ones would need a save for each new segment |

One case has no evidence: the last journal entry is damaged, and power loss also drops the segment's unsynced page. That is a bad disk, and
the merge at every start covers it.

Detection was not enough. A replica that had merged from every peer became ready, even if all of them were damaged. A replica that lost
rows now needs N − W + 1 peers that did not, which also replaced the special case for N = 1. Raising the purge watermark past the loss was
rejected, because it discards the surviving rows and refuses late scans.

The scrubber reads with `O_DIRECT`. An hour of scans fits in the page cache, which would hide a bad sector until the next power loss. A start
still reads every segment, although an index could be stored: "ready" ends a disk's share of the fault budget, so it must mean verified.

## What else was wrong

- **Both state files could be lost.** A save always began with `state-0`, even when the previous power loss had torn `state-1`. It now begins with the damaged one.
- **A restart made a node forget that its disk had been empty.** The flag is now saved until the recovery ends.
- **An added station failed sweeps for 2 s.** Its replicas waited for the node that had not started yet. A first incarnation has acknowledged
  nothing, so it needs no merge. It only has to ask enough peers to be sure that it is the first, since its own disk may be old.

## Do the tests notice?

`PowerLossTest` passes 400 seeds of 40 interrupted syncs each. With commits appended and synced in the segment as before, 7 of 8 seeds fail.
