# Late parts and delayed nodes

## Problem

On the fleet, 0.5.0 missed 28 of 15,051 sweeps at the brief's load, with a p99 of 299 ms, on machines that were 72% idle. A sweep waits for the slowest of 50 to 100 homes and twice as many reads.
Its limit is one part: about 17 ms. The fleet's traces, and the same workload in the simulator, showed four causes.

| Cause | Evidence | Change |
| --- | --- | --- |
| A delayed replica stayed in use | 19 of the 28 misses; see [the bug](../bugs/delayed-nodes-stay-in-use.md) | Round trips count in spite of the coordinator's own stalls |
| A part on a delayed home went back there | From the code: each late reply ended the home's suspicion, which cancelled the copy. The cause `rerun` in the reports is only the time before the last attempt began, and has nothing to do with rule changes | Both copies of a part run for up to 250 ms |
| A paused home cost about 80 ms before its part moved | A root has a sweep every 0.5 to 1.5 s, so each sweep found the pause anew: the usual latency of earlier parts, and then a probe's timeout | A part that is late beside its sweep's other parts is raced |
| A delayed root blamed every home | In a simulated trace it moved 36 parts to the four coordinators that it had not probed | Three silent coordinators and no prompt reply from any node mean that the root's own link is slow |

## Measurements

All are simulated with `--costs fleet` and a round trip of 3 ms, on one seed unless more are named. They have `larkspur`'s random faults, 100 sweeps a second, and a rack that is delayed by 50 to 200 ms for 1.5 s at a time.
None of these runs is long enough to measure a miss rate of 0.01%.

40 coordinators and 285 other nodes, each stalled a tenth of the time for 4 to 30 ms; 1,351 sweeps:

| Build | p50, p99 of sweeps, ms |
| --- | --- |
| 0.5.0's scheduler | 84, 224 |
| Racing parts and reads, and keeping both copies | 79, 189 |
| 0.5.0's scheduler with `batch_ms=4` | 70, 186 |
| The same changes with `batch_ms=4`, and a race that waits for a free substitute | 62, 131 |
| And the check of the root's own link | 63, 132 |
| With the shorter batch intervals, hedged reads and parts that start before the pin, of other changes | 42, 89 |

40 coordinators of half a core and 185 other nodes, on 16 machines that lose 3 to 25% of their time; 1,967 sweeps and 19,976 screens. Each row changes only the named rule.

| Rule | Sweeps: p50, p99 | Screens: p99 | Work ratio |
| --- | --- | --- | --- |
| No race | 19, 78 | 40 | 0.219 |
| A race after at least 1/16 of the timeout | 20, 59 | 40 | 0.221 |
| After 1/48 | 20, 54 | 40 | 0.223 |
| After 1/16, and a batch is copied once its worker's probe is two round trips late | 20, 60 | 36 | 0.222 |

The shipped share is 1/32, between the two measured ones.

At the peak: `peak-cell` for 15 s with a slow rack, a paused rack and stalls of 3%. The three rules are the race, the early copy of a batch, and a silent home's wait for the price of a copy.

| Queries missed, for each seed of 121,000 | Without the three rules | With them |
| --- | --- | --- |
| Before the lower price below | 301, 110, 18 | 69, 74, 19 |
| After it, on a later build | 165, 111, 141, 1, 19, 51, 4, 621 | 507, 175, 579, 9, 72, 37, 4, 459 |
| Beyond the capacity: `stalling-machines` at 17,000 scans/s, without the early copy | 1,853, 1,286, 904 | 3,681, 802, 918 |

The sampled misses come in bursts, when one of the five coordinators pauses, and the sign changes between builds. These runs show no gain at the peak, and do not rule out a loss. In the last four seeds of the second row, which kept
their counters, sweeps joined 53,195 rows without the rules and 50,823 with them, and about 250 moves for health became moves for time.

### On the fleet

One run each at the brief's load, on different machines. The second build also has the shorter batch intervals, the hedged reads and the parts that start before the pin, so the gain is theirs too.

| Build | Stolen time | Sweeps missed, of 15,051 | p50, p99 |
| --- | --- | --- | --- |
| 0.5.0 | 7% | 28 | 97, 299 |
| daf0ab62, with races from 1/16 of the timeout | 13% | 0 | 55, 127 |

In half of that run's sweeps, a copy finished last. The median part took 11 ms, a race began after 37, and its copy took 13. **The price held it back, and not the least wait:** it assumed one queue, in which every batch waits behind the copy's rows.
A batch chooses among three workers, so the price now has the factor of the utilization squared. By those traces, races then begin after about 23 ms, for 7% of the parts. That is a prediction.
In the simulator, whose stalls are shorter, p50 and p99 went from 24.4 and 60 to 23.8 and 58 ms, for 2% more stand-in work.

A simulated cold start of 150 coordinators had up to 73 further tasks in a sweep of 100 parts. A race now also waits until at most a quarter of the parts are unfinished. That has no measurement of its own.
After that start, those 150 coordinators of half a core, stalled 5% of the time, missed none of 975 sweeps, with a p50 of 63 ms and a p99 of 163.

## Wrong guesses

- **The homes were not the fleet's main tail.** The simulated traces blamed them, and the real ones blamed a delayed replica.
- **A race only onto a substitute below a load of 0.65** often had no target, because a loop's load includes its stalls. The price and the budget already protect busy workers.
- **Adding the root's stalls to a part's allowance,** as for a batch, delayed races by 30 to 100 ms although the home had had that time. A stall now earns one tick, in which the root reads its input.
- **Waiting longer for a busy node,** as for a batch, made a stalling home, whose load is up to 2, wait five times as long.
- **Treating every replacement for time as a race** made the baseline `replan-at-input` compute each part twice, which a random-fault seed found.

## Not built

| Idea | Why not |
| --- | --- |
| A substitute reuses the verdicts that the replicas store | A cold part of 20 rows takes 10 to 15 ms longer than a cached one, because its rows go to many workers at once. Finding that a part is late takes longer than that |
| The balancer's poll tells all roots which homes are late | The news would be 200 to 600 ms old, which is as long as most pauses. In a longer fault it would save the 25 ms until the race |

## What stands in the way

- **Homes on the worst machines.** On the fleet, the machines lost up to 38% of their time, and the three slowest homes took 34 to 42 ms for one part in ten. A race cannot end before about 36 ms. A p50 of 35 ms needs those homes to give up their groups, which they do only from stalls of a quarter of the time.
- **A stalled root** costs its sweep the client's hedge delay, an eighth of the timeout. In a run with three times the faults, those were most of the sweeps of over 130 ms.
- **A rule change.** Every coordinator fetches the same delta at once, after a pin of its own. If that takes over an eighth of the timeout, the workers join the rows again, and many still lack the version. Those sweeps took up to 134 ms.
- **`coordinators-killed`** missed nothing at the kill in one simulated seed. In another, one of the four survivors paused just after it, the others stayed full, and they refused sweeps for seconds. No copy starts on a full coordinator.

**Tests.** `SweepRootTest`, `DelayedWorkerTest`, `TimeRuleTest` and `HealthRuleTest`.
