# A restart trusted the pages of a failed write-back (K81)

**Found by** an independent tester (a model).

**How it showed.** A replica was ready with 300 scans that were only in the page cache. After a power loss that destroyed its peer, sweeps answered 200 with none.

**Cause.** Linux marks such pages as clean, and reports the error once. The next start synced the segment successfully, and indexed them.

**Fix.** A start compares the bytes after the last journaled commit with a direct read, and writes only the differing pages again. So it never rewrites a durable page, which a torn write could damage. If that fails too, reads see the file without those pages, and the next commit repeats the attempt.

The first version skipped the comparison if the direct read failed. It passed on `MemoryDisk`, and the tester's script still showed the loss: on ext4, the direct read of such a page gets EIO. All pages after the last commit are then written again.

**Tests.** `DurableReadinessTest`, on a `MemoryDisk` that now models this, and the tester's script. The random sequences found a second hole: a node was ready before the record of a repair was durable, so a power loss made the damage count again. It now waits for that record.

**Cost.** One direct read of the last segment at a start, if it has bytes after the last commit.
