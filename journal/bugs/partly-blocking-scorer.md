# A scorer that blocked on some rows got one thread

**Found by** an independent tester (a model) of plain use. With a scorer that slept 10 ms on a fifth of the rows, most screens timed out on idle cores. If it slept on every row, none did.

**Cause.** A thread's share of a core was the maximum over the recent runs, so that waiting for a core adds no threads. Some recent run always had no blocking row.

**Fix.** A scorer process measures each call's blocked time: the elapsed time, less the CPU time and the thread's time in a run queue. The share is at most the recent CPU time over that and the blocked time.
Only Linux reports the time in a run queue, so other systems behave as before.

**Measured** with the tester's script, on two workers with 1,280 scans/s and a deadline of 500 ms, one run each: 71 of 800 screens were answered before, and 800 after. With a wait on every row, 800 were answered after it too.

**Test.** `StageProfileTest`, and `ProcessSandboxTest.reportsTheTimeForWhichACallBlocked`.

**Cost.** A scorer thread reads a file in `/proc` at most every 2 ms, and after each call that waited for 1 ms. That was not timed.

Longer waits had [another cause](long-scorer-waits.md).

A tester of this fix saw 42 to 72 threads for a scorer that waits under a `ReentrantLock`. Screens timed out in 2 of 6 runs on a loaded machine, which is not established as a bug.
