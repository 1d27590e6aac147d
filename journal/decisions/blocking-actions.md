# Dependent actions that block (N56)

**Problem.** Futures completed on the client's I/O thread, or on its watchdog under the same lock. One action that slept delayed every answer and timeout (P6), and one that
waited for another call never returned. An independent tester (a model) showed it. Two promises restrict the fix: programs written for 0.5.0 may rely on actions that never
overlap, and no action may see a lower rule version after another has seen a higher one (P4).

| Option | Outcome |
| --- | --- |
| Complete each future on a pool | Rejected. It breaks both promises for programs that never block |
| One thread for completions | Keeps the I/O going, but outcomes still wait |
| A subclass of `CompletableFuture` whose `get` does not wait for actions | Rejected. It overrides some 45 methods, and helps no caller that uses actions |
| Replace the thread when one action has run for 20 ms | Rejected. A starved or paused process would overlap actions that never block, and many short sleeps would pass |
| **Replace it when samples show that it waits** | Chosen |

`ActionThreads` runs the actions in order on one thread. The watchdog's loop samples that thread's state every 5 ms while it is busy, from `/proc` on Linux, which tells a thread that waits
from one that lacks a CPU. Four waiting samples in a row, or 100 ms of CPU time in one action, start a new thread. For the next second, two samples under 0.1 ms apart suffice, because a program whose every
action blocks needs a thread for each.

**The order of versions.** The new thread first completes the blocked future again. That is a no-op, except that it starts the future's remaining actions and wakes its waiters. So every action on a result starts
before any on a later one. A stage that the application has chained behind its own blocked action runs when that returns, as it would behind `thenApplyAsync`.

**What failed.** The first version sampled only while other outcomes waited. The remaining actions of the last future then never started, which the test of the order showed.

**Measured** on real processes, on five cores of a machine with a load average of about 100: 500 screens a second with deadlines of 150 ms, 2,000 for each cell, in two alternating runs.

| Actions | Outcomes over 200 ms, before | After |
| --- | --- | --- |
| None blocks | 0 and 0, with medians of 1.5 to 7.7 ms | 0 and 0, with 1.9 to 6.4 ms |
| One in 500 sleeps for 1 s | 1,722 and 1,784 | 0 and 0 |
| Each sleeps for 20 ms | 1,989, and up to 38 s late, in the first run | 1,880 and 1,303, up to 0.4 s late |

The last row was limited by the loop's timers, which round up to a millisecond. Sampling without them raised the replacements from 710 to 820 a second to 1,040 to 1,250, in a separate test on the same cores.
A program that blocks in more actions than that still gets late outcomes.

The gateway and the warm-up keep running their actions on the event loop, because those never block.

**Tests.** `BlockingActionTest`, and `ShuntClientTest.dependentActionCanWaitForAnotherCall`.
