# A node whose disk blocked stayed ready, and kept a repair waiting

**Found by** independent testers (models).

**How it showed.** A disk that blocked only reads, or blocked while no scan arrived, left its node ready, so a rolling restart could rely on it. A repair whose destination blocked in `fsync` never moved, and a second member's death was then not repaired.

**Cause.** Only a commit was timed, and only the readiness used the result.

**Fix.** `DiskMonitor` watches the store's three executors. One that has work and completes none for 10 s has stalled, or for 60 s if it verifies whole tables. Every 10 s it reads a page of the newest file from the device, and an idle disk syncs a temporary file.
A stalled node is unready, is no source and no finished copy for the planner, and as a destination counts as full. The timer in `SegmentWriter` is gone.

**Tests.** `DiskFaultTest.isUnreadyAndNoSourceWhileAnIdleDiskBlocks` and `GroupChangeTest.reportsACopyWhoseWritesBlock`.

**Cost.** One uncached read of 4 KiB every 10 s, and on an idle node one `fsync`. A blocked member is not replaced until it is stopped.
