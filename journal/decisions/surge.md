# Sweeps that starved on the fastest workers

## Problem

A shortened `larkspur-surge` on real machines (805 nodes, 72a8a0c) missed 117 of 2,095 sweeps, all 6 rescreens, and 114 screens. The join workers had
a quarter of their capacity to spare even in the burst, so the rescreens were feasible: a pair takes 7 to 9 core-seconds.

**Wrong guess:** that versions were activated on too few workers. That made it worse, but the burst's misses began before its rule change.
Mixed workers are a seventh of the join workers, and 52 of the 62 listed misses of sweeps that named a worker were waiting for one of them.

A mixed worker has twice the CPU limit, so it won nearly every sample that it was in. Screens overtake sweeps on a worker, and they alone almost filled
it. A sweep's batch of 15 ms then got one slice in eight, and a sweep ends with the slowest of its hundred batches.

## Options

The simulator's packet and wake-up costs predate the [cheaper engine](roofline.md). With packet costs halved and a wake-up of 50 µs, `larkspur`'s coordinators take 9.9 cores, against 9.0
on real machines; its intake nodes are then too cheap, at 12 cores against 20. All simulations here have those costs, unless stated. `Hardware` is unchanged, because
the fault tests' seeds depend on it. With the higher costs that suit `overload`, coordinators saturate and most queries miss.

A fifth of the fleet at the burst's rate, 5 s, one seed:

| Ranking of a worker | `sweep` p50, p99, ms | `belt` p99, ms | p99 of a sweep's batch on a mixed worker, ms |
| --- | --- | --- | --- |
| Its predicted finish, as before | 196, 372 | 77 | 281 |
| The wait of an M/M/1 queue, and no penalty for a rule worker's speed | 173, 316 | 78 | 228 |
| That wait, and no speed above the weighted mean counts | 169, 287 | 75 | 223 |
| No speed above half of that mean counts | 126, 213 | 68 | 133 |
| **No speed above the median counts** | 120, 192 | 70 | 132 |
| The same, ignoring the utilization | 126, 197 | 70 | 163 |

**Wrong guess:** that a steeper price of utilization would do it. Sweeps fill whatever screens leave, so all workers report a similar utilization.
The median needs no constant, and slower nodes keep their penalty. Batches are still sized by each node's own speed.

With equal workers it changes nothing measurable. In shortened runs with the higher costs, `overload` missed 42 screens before and 54 after in six seeds, with the same goodput.
`rack-stampede` missed 3 and 1 in two seeds, and its lagged variant at 6,700 scans/s 20 and 15 sweeps.

## Waiting for further holders

A change is followed by rebases and rescreens, just when its holders have the least to spare. The leader now waits for the others, for a quarter of the time that the
necessary holders took, and at most 300 ms. A fifth of the fleet at the burst's rate, three changes, two seeds:

| | Sweeps missed, of 761 | Rescreens missed, of 12 | `sweep` p99, ms | Slowest rescreen, mean, ms | Median acknowledgement, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 51 | 7 | 484 | 500 | 1,781 |
| The median | 0 | 0 | 338 | 423 | 1,782 |
| **And the wait** | 0 | 0 | 269 | 342 | 1,899 |

The first version counted a polled worker as saturated, as the activation does, so each poll restarted the wait. On `version-skew`, with the default costs, 31 of 94 changes were then
activated over 488 ms after their holders could carry the load. With the measured load none is, against one without the wait, and the median rises from 199 to 246 ms.

## Result

| Run | Build | Screens missed | Sweeps | Rescreens | `belt` p99, ms | `sweep` p50, p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Simulated at full size: 8 s with slow racks, the burst and two changes; three seeds | 4b975ec | 0 | 62 of 1,146 | 7 of 12 | 91 | 211, 464 |
| | c5184ba | 0 | 0 | 1 | 71 | 140, 308 |
| A tenth of the fleet on real machines, 40 s, one run | 72a8a0c | 3 of 138,233 | 10 of 2,095 | 1 of 6 | 114 | 136, 391 |
| | 4837de0 | 4 | 0 | 0 | 108 | 104, 217 |

The later builds also have unrelated changes. The hypervisor took 9.5 cores during each real run, while the nodes used 21, and the send lag's p99.9 was 19 and 29 ms.
The import of 10,000 rules took 2.9 s in the first and 5.3 s in the second; three simulated seeds showed no such difference, and it was not traced.
The last rescreen was refused by admission, with 277 ms left for a predicted 254.

`larkspur-headroom` missed nothing at 4837de0, nor with another seed at c5184ba, and had a `belt` p99 of 42 ms. With the default costs it missed 20 of 390 sweeps, and 22 before these changes.
Those that were listed fell within the paused rack's second, on the successive coordinators of one shard.

## The latency of screens

`belt`'s p99 is still above its targets. A tenth of `larkspur` at 4,000 scans/s on real machines has the full fleet's latency, so it was timed there, with temporary
trace points. One run each, with 5 and 6 cores of steal; cells are p50 and p99 in ms:

| | Default | `batch_ms=8` |
| --- | --- | --- |
| In queues before the coordinator | 2, 10 | 2, 11 |
| From the arrival to the flush | 9, 23 | 2, 6 |
| From the flush to the pin | 6, 16 | 7, 17 |
| From the flush to the commit | 7, 18 | 8, 18 |
| From the arrival to the last verdict | 16, 45 | 16, 43 |
| A batch that a rule worker scores and joins | 9, 36 | 9, 35 |
| From the arrival to the response | 20, 45 | 16, 43 |
| At the client | 27, 65 | 22, 57 |
| Engine CPU for each scan | 1,207 µs | 1,551 µs |

The batch delay sets the median, but the joins set the tail: a heavy row takes 20 ms on half a core. The rest is the network, the clients' own stalls and the hedges of paused coordinators.
A shorter delay gains 8 ms for 29% more CPU, which is above its target too, so **the delay is unchanged**. In the simulator at full size, delays of 14, 8 and 4 ms gave a p99 of 37, 36 and 28 ms
instead of 38, for 8, 20 and 59% more CPU. A delay in proportion to the utilization, in a fifth of the fleet, gained 4 ms for 20%.
