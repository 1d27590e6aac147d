# Sweeps near the join capacity

## Problem

Without reuse, `larkspur-peak` at 66,000 scans/s missed 8.4% of its sweeps on 805 real nodes, and `peak-cell` at 6,600 missed 0.59% in the simulator. An ideal queue missed none of either.
The healthy join workers were 90 to 95% busy in the seconds with misses.

By calculation, at that utilization the backlog has an exponential tail with a mean of about 50 ms. A sweep misses if the backlog exceeds its deadline less its fixed delays, so every 50 ms of
fixed delay nearly triples the misses, and 1% of capacity doubles them. On the fleet the median sweep took 220 ms.

## Changes

All figures are simulated, with reuse off and five seeds. *Fifth* is a fifth of `larkspur-peak` at 13,400 scans/s, with a round trip of 2 ms and one rack of workers slow throughout.
*Cell* is `peak-cell` with its rack slow throughout. Cells are missed sweeps, which come in clumps, and then the sweeps' p99.

| Change | Run | Before | After |
| --- | --- | --- | --- |
| Sweeps' join batches of 8 ms instead of 15 | Fifth, 5,009 sweeps | 33; 440 ms | 0; 340 ms |
| The same | With `--costs high`, which doubles the cost of an exchange | 52; 430 ms | 3; 380 ms |
| That, and running sweeps [share a delta](version-rebase.md#many-small-sweeps) instead of joining again | Fifth with a rule change every 3 s, 6,009 sweeps | 219; 482 ms | 10; 384 ms |
| A margin of 15 ms in admission instead of 37 to 60. The product has four batches, which is 30 ms | Cell at 7,050, 10,002 sweeps | 86 | 62 |

**Why shorter batches help.** A worker holds one batch of each of four shards, and screens go first. A sweep is only 7 ms of the whole pool's time, but it waits for the slowest of up to
200 batches, each behind 45 to 100 ms of others. That queue is bound to one worker, and a paused worker is found only after it. The batch is now the shard's window, so an unshared worker still gets 15 ms,
as does a sweep with a deadline of a second.

**What it costs.** On real processes, five workers at 85% ran 680 batches a second instead of 305, and their engine's share rose from 6 to 9%. That is about 170 µs for each exchange, wake-ups included,
against 62 in the simulator and 125 with `--costs high`. It was one run each, with batches of 6 ms for both lanes.

## What did not help

| Attempt | Result |
| --- | --- |
| Screens' batches of 7 ms | Fifth: 60 against 33. The screens' p99 fell from 87 to 68 ms, but the exchanges cost 1% of the capacity |
| A window of its own for a sweep that is 40 ms more urgent | 46 against 33 |
| No rows of later sweeps in a batch | 20 against 33 with long batches, and 10 against 10 with short ones |
| Admission assumes the whole pool until a tenth of the sweeps are refused | 28 against 33. Under overload such a lane might time out without ever refusing |
| The recent peak throughput for newcomers too; no lower limit until a fifth are refused | Cell at 7,050: 81 and 75 against 86 |
| Every worker in every shard | Cell at 6,800, with batches of 9 ms: 12 against 12 |
| Two shards for each worker | Fifth, high costs: 17 against 3, all in one seed |

## Scoring on a busy join worker

Random-fault seed 8029 had twice missed a sweep on an intermediate commit, without a known cause. Its lone intake node and lone join worker are both nearly full.

The first guess was that scoring took too much of the join worker: rows went there whenever the intake node's window was full. A sweep's rows now stay with the intake nodes while the join workers
are busier than those. The seed passed, and failed again on a later commit. Scoring had been 4% of that worker, and not the eighth that its commit message says.

The trace then showed the join worker idle for 113 of the sweep's 2,000 ms. A duplicate that must wait for an intake node was first in the scoring queue, and ended each dispatch. The rows behind it may now pass,
and that sweep ends 74 ms before its deadline.

## Result

`peak-cell` as written, with reuse off and a warm-up of 2 to 5 s, in the simulator. No screen missed. The full cell has no valid run on real processes: in the one attempt the hypervisor took 132 CPU seconds.

| Scans/s | Seeds | Sweeps missed | By an ideal queue |
| --- | --- | --- | --- |
| 6,600, before | 21 to 23, which were studied | 49, 7, 119 of 29,843 | 0 |
| 6,600, before the smaller margin | 21 to 25 | 9, 2, 55, 18, 0 of 50,099 | 0 |
| 6,600 | 401 to 403 | 0, 2, 0 of 30,093 | 0 |
| 7,200, with 12,000 rules | 401 to 403 | 299 of 30,088 | 0 |
| 7,600, with 12,000 rules | 401, 402 | 815 of 19,988 | 75 |

So the cell's own limit is between 7,200 and 7,600, and the engine takes 5 to 6% of the workers. The remaining misses at 6,600 are refusals while several workers are slow, paused or dead at once. The target holds for some seeds only.

Scaled to five shared cores, with real processes, reuse off, 30 s and one run each:

| | Release 0.3.0: screens, sweeps missed; CPU | Now |
| --- | --- | --- |
| `hot-spots` | 2 of 10,659, 8 of 736; 79 s | 0, 0; 79 s |
| `version-skew` | 0 of 11,218, 23 of 877; 66 s | 0, 24; 74 s |
| `fanout-tail` | 0 of 4,398, 0 of 2,140; 56 s | 0, 0; 62 s |

The later work on real processes is in [Backlogs on shared workers](worker-backlogs.md).

## Untried

- All shards shedding the same sweep. Each now chooses its own largest part.
- A worker that tells its coordinators when it has installed a version. They now learn that from a probe, up to 250 ms later.
- Starting a sweep's reads without waiting for the next write. A batch delay of 10 ms took 11 ms off the median.
