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
