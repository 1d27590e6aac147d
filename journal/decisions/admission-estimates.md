# Admission and shedding

## Problem

Near capacity, nine tenths of the missed sweeps were refusals, where an ideal queue missed none. Admission decided once, on arrival, from three uncertain inputs.
Four random-fault seeds (1077, 1827, 5057, 5183) even refused a sweep seconds after the last fault:

- An idle coordinator samples no throughput, and the first sample after it counted the whole idle period as a backlog that finished no row.
- One row density stood for all windows and filters. It predicted 199 rows for a sweep of 27, and 11,630 for one of 5,618.
- A throughput with a memory of 100 ms was extrapolated to a deadline 2 s away.

Stale worker speeds were a wrong guess. Commit b6e2596 corrects each input with a mechanism of its own: provisional admission, a second throughput, and a protected size ratio.

## Design

Rows wait on the coordinator, so a waiting query has cost little, and the decision need not be final. `AdmissionController` runs one check, Moore and Hodgson's,
on arrival and while a backlog lasts. An unread sweep counts for at most one step of its timeout, and is judged again on its real size.

**One decision for a sweep.** A root that admits from the shards' reported backlogs was not built. A root sees two sweeps a second on `rack-stampede`, so its reports would be
older than the queue is long. Instead the first shard to shed a part ends the sweep, and the root's cancellations reach the other shards before their next check.

## Measurements

Nine seeds each in the simulator, with packet costs 1.25 times and wake-ups 2.5 times `Hardware`'s, which reproduces the real goodput of `overload` to four points.
The workloads are shortened: *slow* and *T3* are `rack-stampede` with one rack slow for 20 s, at 6,500 and 7,150 scans/s, and 9,898 sweeps.
*Lagged T3* has 6,700 scans/s and a lag of 200 ms, so that its load does not depend on how soon scans are stored.
Each row compares two successive builds, and those on `near-capacity` also differ in smaller changes.

| Change | Run | Before | After |
| --- | --- | --- | --- |
| The repeated check, with the next row | Slow; T3, sweeps missed | 20; 133 | 9; 107 |
| The duplicate budget's limit rises with a task's lateness | Slow, three seeds | 11, of which 3 waited 200 ms or more for a delayed worker | 9 |
| A sweep's tasks never overtake screens before its deadline | `overload`, screens missed in 8 seeds | 1,253 | 115 |
| The newcomer's limit falls with the share of recent refusals, also for the queries that it overtakes | `overload`, goodput | 81% | 85% |
| The same | Lagged T3 | 78 in eight seeds | 92 |
| The batch delay grows with the workers' utilization; a duplicate budget of 1% instead of 2% | Lagged T3 | 87 | 72 |
| Two batches on each worker of a single shard, which was idle for each round trip | `near-capacity` seeds 20004 and 20058 | 57 and 30 | 28 and 11 |
| A coordinator that answers two probes late gets no parts | `near-capacity` seeds 20029, 20049, 20066 and 20103, which delay a rack | 138 | 6 |
| The same | `mixed-deadlines`: screens; wide sweeps | 350; 160 | 640; 58 |
| A part with spare slack waits for its coordinator | `mixed-deadlines`: screens; work ratio | 2,780; 1.11 | 640; 1.005 |

## What failed

| Attempt | Result |
| --- | --- |
| Shedding late only, with no early refusals | `overload`'s goodput fell from 79% to 62%: 48 of 50 sweeps a second were read and scored, which saturated the intake nodes |
| A throughput assumed 15% higher than measured | No gain on T3 |
| A share of refusals that is averaged over 16 queries | Refusals caused further ones until the queue was empty. It now fades over a second |
| A limit that falls with the square of that share | Goodput 82%, and no gain on lagged T3 |
| Batches of 25 ms; one shard with such batches; batches of 11 ms | T3: 187 and 198 against 107. Lagged T3: 91 against 74 |
| A replica that scores for 45 ms instead of 20 | T3: 108 against 107 |
| A batch delay of 35 ms | T3 fell from 107 to 18, but only because a sweep of the last 50 ms then finds fewer rows. Lagged T3 gained nothing beyond 30 ms |
| A part waits for its coordinator only as long as it has run | A large sweep stalls a coordinator as it starts, so it was copied from one to the next |
| Ranking a node lower for 8 s after it let a probe time out | No fewer late screens |
| Ranking its whole rack lower for 250 ms | When racks slow down in turn, 635 screens took over 135 ms instead of 1,002. But `overload` missed 177 screens instead of 41 |
| Refunding the duplicates that win their race | `overload` missed 298 screens in four seeds, with the rack rule |
| A probe with every part, to find a paused coordinator sooner | `fanout-tail`'s sweep p99 fell from 102 to 90 ms, still far from 70. Each part would risk a false suspicion, so it was not kept |

The batch delay that was kept has the same side effect: sweeps without a lag find about 5% fewer rows near capacity.

## Waste in a full queue

Seeds 30001 to 30400 of `near-capacity` missed 686 queries, and 51 of them had 641. A debug build counted the join work that those sent to busy workers.

| Cause | Change | Run | Before | After |
| --- | --- | --- | --- | --- |
| Rows that had waited behind others were allowed a worker that was slower by as much, such as one 200 ms away | Only the time at the head of the queue counts | `SchedulerBehaviorTest`'s distant workers, sweeps missed | 43 | 23 |
| A coordinator took its own pause for a backlog without throughput, and refused the next sweeps | A long interval is no sample | Seed 30183, with the row above | 15 | Under 5 |
| Duplicates were 2.7% of the work: a sweep that leaves a full queue has little slack, so each slightly late task was at risk | A busy node's task is duplicated only at up to twice its usual latency | 12 seeds | 243 | 188 |
| | All three | The 51 seeds, which chance would improve somewhat too | 641 | 441 |
| One costly row halves the speed that its worker reports, so a lone worker's backlog of 1.2 s was predicted at 1.66 s | Admission smooths the time of a row | The 51 seeds; random-fault seeds 9394 and 5002151 | 441; both shed a feasible sweep | 443; both pass |

| Attempt, on the 51 seeds unless stated | Result |
| --- | --- |
| Batches of up to 30 ms while a backlog lasts | 461 against 423 |
| A margin of 30 ms instead of 50 | 402 against 423, with more timeouts and late screens |
| No early refusals below a share of 20%, and none for queries that were shed later | 423 against 439, but `overload`'s goodput fell from 87% to 81% |
| A coordinator with lossy links keeps reporting a high load | 413 against 423 |
| A window that grows with a worker's round trip, with the row above | 188 against 160 in 16 seeds: one stalled packet enlarges it |
| An engine that costs no CPU time, as a bound | 31 against about 115 in ten seeds |

Random-fault seeds 5004075 and 5007721 still shed a sweep after their faults. They draw the `static` and `hedge` baselines, which bind rows early.

**What is left on T3 and `near-capacity` is capacity.** Nearly all its misses are refusals while the healthy join workers are fully busy, with 8% of their time in the engine.
