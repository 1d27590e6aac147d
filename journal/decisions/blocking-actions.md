# Dependent actions that block (N56)

**Problem.** Futures completed on the client's I/O thread, or on its watchdog under the same lock. One action that slept delayed every answer and timeout (P6), and one that
waited for another call never returned. An independent tester (a model) showed it. Two promises restrict the fix: programs written for 0.5.0 may rely on actions that never
overlap, and no action may see a lower rule version after another has seen a higher one (P4).

| Option | Outcome |
| --- | --- |
| Complete each future on a pool | Rejected. It breaks both promises for programs that never block |
| One thread for completions | Keeps the I/O going, but outcomes still wait |
| A subclass of `CompletableFuture` whose `get` does not wait for actions | Rejected. It overrides some 45 methods, and helps no caller that uses actions |
| Replace the thread when one action has run for 20 ms | Rejected. A starved or paused process would overlap actions that never block |
| **Replace it when samples show that it waits** | Chosen |

`ActionThreads` runs the actions in order on one thread. The watchdog's loop samples that thread's state every 5 ms while it is busy, from `/proc` on Linux, which tells a thread that waits
from one that lacks a CPU. Five waiting samples of one action in a row, or 100 ms of its CPU time, start a new thread.

**The order of versions.** The new thread first completes the blocked future again. That is a no-op, except that it starts the future's remaining actions and wakes its waiters. So every action on a result starts
before any on a later one. A stage that the application has chained behind its own blocked action runs when that returns, as it would behind `thenApplyAsync`.

**What failed.** The first version sampled only while other outcomes waited. The remaining actions of the last future then never started, which the test of the order showed.

**Measured** on real processes, on five cores of a machine with a load average of about 100: 500 screens a second with deadlines of 150 ms, 2,000 for each cell, in two alternating runs.

| Actions | Outcomes over 200 ms, before | After |
| --- | --- | --- |
| None blocks | 0 and 0, with medians of 1.5 to 7.7 ms | 0 and 0, with 1.9 to 6.4 ms |
| One in 500 sleeps for 1 s | 1,722 and 1,784 | 0 and 0 |
| Each sleeps for 20 ms | 1,989, and up to 38 s late, in the first run | 1,880 and 1,303, up to 0.4 s late |

**A faster mode, removed.** Those runs had one. Waits of successive actions added up, and for a second after a replacement two samples 20 µs apart sufficed, which reached 1,040 to 1,250 replacements a second.
An independent tester (a model) showed what that broke: 1,224 of 1,500 actions that waited for 1 ms overlapped and saw versions go backward, and a safepoint counted as a wait. A short wait, such as a log write, is
common in programs that rely on the order. So each blocking action now holds the later outcomes for about 25 ms, and over 40 of them a second fall behind. No design can tell a long wait from a short one sooner.
`BlockingActionTest` has the expected failure.

The gateway and the warm-up keep running their actions on the event loop, because those never block.

**Tests.** `BlockingActionTest`, and `ShuntClientTest.dependentActionCanWaitForAnotherCall`.
