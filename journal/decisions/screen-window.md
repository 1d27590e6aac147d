# The window for short batches of screens

**Problem.** On `screens-only` a screen should take 5 ms at p50 and 15 ms at p99, and took 9 and 57. Both tiers are about 88% busy there, and for 8% of the time one of the eight join workers is paused.

## The cause

A batch grows with the coordinator's queue, and a longer batch costs less for each row. But a worker's window was measured in batches of the longest length, 15 ms, and these batches take 2.5 ms.
So a backlog first filled the windows with short batches. The coordinator's queue stayed empty, the batches stayed short, and their overhead kept the backlog alive long after the pause.

## Options

Real processes on an idle 32-core machine, with the workload's pauses and `cgroup` limits: one run of 25 s each, seed 1. None missed a screen.

| The window beyond a worker's running batch is measured in | p50, ms | p99, ms | Engine µs for each scan |
| --- | --- | --- | --- |
| The longest batch | 9.1 | 56.8 | 198 |
| The present batch and a round trip | 10.8 | 46.7 | 206 |
| **A round trip, while batches are short** | **7.1** | **31.7** | 198 |
| That, with `exchange_cpu_ms=0.35` and `tick_ms=1` | 8.2 | 35.3 | 225 |

In the third run, seconds without a pause or a rule change had a p50 of 6 or 7 ms, and a p99 of 10 to 18. "Short" was then under 70% of the longest batch, and is now under half.
The rule also needs a further row to be expected within a batch's time, because waiting merges nothing otherwise.

The simulator, with one paused join worker and one paused intake node in 4 s, gave the same order: 15 and 52 ms, then 12 to 15 and 31 to 42, and 9.8 and 22.
The second option also failed a test of overloaded coordinators, with 0.58% of screens missed against a bound of 0.5%.

**Wrong guess: that shorter batches would lower the median.** At 60% and 30% of their length, the simulated p50 rose to 15 and 14 ms. Their overhead takes the little CPU time that is left.

## What remains

**The target is missed.** While a join worker is paused, the joins alone take 91% of the other seven. The engine may then take 37 µs for each row before they saturate, and it takes about 40.
A task costs a worker about 135 µs, of which the kernel takes 30, so the batches of two or three rows that a p50 of 5 ms needs do not fit.

## The order of the queue, and writes that wait for the join

Under `cgroup` limits the intake nodes are 90% busy too, and 40% of that is the engine's. They synced 320 times a second, although a screen was stored after 5.9 ms and joined only after 9.8.
And deadlines between 150 and 300 ms act as priorities, so in a busy period a screen with a late deadline waited for all others.

| Change | Effect |
| --- | --- |
| A screen's write and pin are at least 80% and 60% of the recent join latency apart | A backlog lengthens them, which frees the intake nodes for scoring just when that is needed. Stores keep the pacer's interval |
| A queue that drains within a quarter of its shortest timeout is in order of arrival, and so are the workers' tasks | Deadline order resumes before any deadline is at risk |
| Screens wait up to 4 ms for an intake node while the join workers are busier. **Not kept** | No clear gain in the simulator, and a lone row could wait for silent intake nodes |

Cells are the p50 and p99 in ms, of one run each.

| | Neither | Intervals | Both |
| --- | --- | --- | --- |
| Real, at full size on the idle machine, 18 s with seed 1 | 8.3, 53.5 | | 6.9, 38.4; with the third change |
| Its median second's p99 | 19 | | 17 |
| Real, 4,400 scans/s on five shared cores without faults; the host stole 1.7, 0.4 and 2.7 s | 10.8, 37.1 | 8.4, 27.7 | 10.9, 31.8 |
| Simulated for 4 s, with one paused worker of each tier | 9.6, 31.7 | 9.2, 26.0; writes only | 9.8, 25.3; with the third change |

**The order's gain by itself is not shown.** In four simulated seeds of 12 s it moved the p99 from 26, 48, 34 and 47 ms to 24, 60, 37 and 59. Those tails are pauses during which the workers cannot carry the load at all.
It was kept because it was part of the best real run, and no further run on the idle machine was available to separate the changes.

The first version of shorter pin delays, 10 instead of 15 ms at any load, failed the test of full coordinators with 0.92% of screens missed against a bound of 0.5%. The delay now grows from 7.5 to 15 ms with the loop's utilization. Its gain behind relays was not measured by itself.
