# Screens first on starved machines

## Problem

On the fleet, 0.5.0 missed 3.6% of the screens at 240,000 scans/s, although the screens alone needed 82% of the join workers' limits. Sweeps were still admitted, and 16% of the missed ones timed out after most of their work.
An earlier fleet with more stolen time missed 13% at 160,000. Admission saw two things: a long queue of rows, and a full event loop. On those machines 14 nodes wait for eight cores, so everything is somewhat late and nothing is full.

The limit is no missed screen while the screens alone fit, with every other sweep refused at the cost of one message.

## Finding the loop

The simulator gave each thread a core, so it could not show this. `SimulatedHost` now lets nodes share cores in slices of 3 ms, with stalls of 2 to 30 ms (`--hosts`, `--host-cores`).
A fifth of `larkspur-peak` on four-core hosts then had the fleet's shape: 16% of the screens and 91% of the sweeps missed, and the intake nodes' CPU time rose 2.7 to 3.5 times for twice the load, and stayed up afterwards.

The guess had been a loop of hedges, takeovers, scoring on intake nodes and a falling hit rate. Only the third was in it. With no sweeps at all, a tenth of the fleet still missed 4.0% of its screens, and 0.44% with plans that never score on intake nodes.
Takeovers stayed under 1,000 rows a second, and most only move a queued row. The two loops were:

1. A worker's utilization is wall time, so waiting for a core looks like load. The plan moves scoring to the idle intake nodes, on the same cores. That adds an exchange and a queue for each row, and the join workers wait longer.
2. A batch is 15 ms of wall time. A starved worker is slow, so its batches shrink, down to 1.4 rows, and exchanges take a third of its time. That state outlasts its cause.

## Design

| Change | What it does |
| --- | --- |
| Throttle | `ScreenDelayMeter` gives each loop's 95th percentile of latency over timeout. The balancer's poll carries the median, and `SweepThrottle` refuses sweeps at their roots. No new message is sent |
| Contention | Workers report how full their machine is, from `/proc/stat`. Cheap scoring stays off intake nodes on full machines, unless the join workers are at their own limits |
| Price | A plan prices a pool by the cube of its utilization, because a batch chooses among three workers. Scoring had moved to intake nodes from about 55% |
| Batch floor | Under contention, a batch of screens may have up to 6 ms of CPU time, however long that takes |

[An earlier entry](admission-estimates.md) rejected admission at the root, because a root sees only two sweeps a second, so its reports are stale. The poll reaches every root five times a second, and an overload of machines lasts far longer than a queue.

## Measurements

Simulated with `--costs fleet`: a tenth of `larkspur-peak` that steps from 8,000 to 16,000 scans/s, on five hosts of four cores that lose 10 to 35%. A private patch charged coordinators 60% of that profile, as the fleet had measured. Three seeds, 204,369 screens and 2,732 sweeps.

| Build | Screens missed | Sweeps missed | Of those, timeouts |
| --- | --- | --- | --- |
| None of the four | 38,070 | 924 | 483 |
| The throttle alone | 18,381 | 2,181 | 38 |
| Contention alone | 13,458 | 127 | 48 |
| The price alone | 39,597 | 879 | 655 |
| The batch floor alone | 38,896 | 1,350 | 902 |
| All four | 598 | 1,814 | 5 |
| All four, with the median and the lower target below | 127 | 2,013 | 1 |
| All four, with no sweeps | 94 | | |

The last two changes gain nothing alone there. Beside the first two, the price took one seed of that cell on five-core hosts from 79 missed screens and 103 sweeps to 47 and 37, and the floor took one three-core host from 786 missed screens to 208. Single seeds differ severalfold.

On the fleet, one run each. The second build has the first version of all four, and the other changes of that hour to batches, pins, reads and hedges.

| Span | 0.5.0: screens; sweeps missed | daf0ab62 |
| --- | --- | --- |
| 160,000 scans/s | 0.015%; 0.6% | 0.0029%; 1.1%, none throttled |
| 240,000 | 3.6%; 89%, of which 84% refusals | 0.14%; 68%, of which 94% refusals |
| 240,000 with a slow rack | 1.1%; 81% | 0.44%; 80% |
| The stand-ins' cores at 240,000, where the distinct rows need about 163 | 203 | 184 |
| The brief's load with slow, delayed and dead nodes | | No sweep throttled |

In the simulator without reuse, 10 s of `peak-cell` at 6,600, `rack-stampede`, `hot-spots`, `real-scorers` and `mixed-deadlines` miss nothing. `overload` refuses 177 sweeps against 181, and no screen.

## What failed

| Attempt | Result |
| --- | --- |
| One limit for every busy loop ("Refuse sweeps at their root while screens are late") | `two-scorers` missed 235 of 1,000 sweeps instead of 32, for no gain: its screens are slow by themselves, and its sweeps cached. `overload` lost sweeps although no screen was at risk. The delay now counts less without contention, and not at all if sweeps take no worker time |
| Throttling for a loop that is full without contention | That loop already refuses sweeps by itself, so two controllers acted in series. `HomeCoordinatorTest` missed 86% and, after tuning, 81% of its sweeps, against a limit of 80%. Such a loop now reports no delay |
| The 75th percentile of the coordinators | A quarter of the fleet's machines stall so much that this stays near the limit, where recovery is slow. It is now the median |
| Counting a screen's time in transit in full | One of twelve load machines stalled for 7 s. Its screens were then the slowest twentieth on every loop, and 860 sweeps missed, nearly all by refusal, at a load that the fleet carried. That is the likely cause; the fix has only a unit test |
| Avoiding intake nodes for contention alone | With join workers near their quotas, 1,070 screens missed in four seeds with pausing coordinators, against 237 |
| No slices reserved for sweeps on a worker; no sweeps' batches while screens are queued | 1,078 against 237, and 1,006 against 882, in that run. Both are within its noise. Not committed |
| Ranking workers by their machine's contention | Better in three cells, and worse in three. Not committed |
| A thread's time in the run queue as the signal | Not built. Linux counts the throttling of a quota as such a wait, so busy intake nodes would look starved |

## What stands in the way

- **The first second.** The throttle needs one or two polls. On the fleet, 1,978 of the 2,638 misses at 240,000 were in the second of the step, and 6,689 in the second in which a rack slowed down. The other seconds missed about 0.04%.
- **Cold rows.** At 240,000, sweeps still joined 21,000 rows a second, with a third of them admitted. Few of those rows were in sweeps with a moved part. The likely cause is split groups: their screens go to any home, and their sweeps divide by station.
  Sweeps overlap, so that cost falls only once three quarters are refused.
- **Stalls of single machines.** The median ignores them on purpose. Simulated screens alone miss 0.05% on hosts that are nearly full and lose up to 35%.
- **`overload`'s first second** did not show at a quarter of its size on real processes: none of 52,785 screens missed in two steps to three times the load, and all 653 missed sweeps were refusals. The full size fills a machine of 32 cores, and was not run.
- **`two-scorers`.** At a quarter of its size on a crowded machine, one run each, 19% of the screens and 14% of the sweeps missed before, and 2.0% and 33% with the throttle's second version. In the simulator, the step brings 200 to 400 suspicions a second, probably because a 5 ms call under a quota silences its worker. That was not changed.
