# The second query engine

## Problem

The first engine assigned rows to workers when a query started, and each client found slow coordinators and split sweeps by itself.
[site-baseline.md](site-baseline.md) shows it failing with 320 clients and with blocking scorers. Commit 104ecf8 is its last measured form, and
94a73e4 replaces it. [scheduler.md](scheduler.md), [stampede-control.md](stampede-control.md) and [client-failover.md](client-failover.md) describe the first engine.

## Design

- **Late binding.** Rows wait in a deadline-ordered queue on the coordinator, and a worker gets a batch only when it has almost finished the last.
- **Shards.** All sweeps over some replica groups meet on one coordinator, through `Exchange`. Few dispatchers pool better than many.
- **A thin client.** It routes by the load that coordinators report on every reply, and a repeated sweep attaches to its running parts.
- [Rebase](version-rebase.md) instead of the handover.

Two parts of the design ended otherwise. A [health digest](shared-health.md) was built, measured and removed. A sweep has [one admission decision](admission-estimates.md)
in that the first shard to shed a part ends it.

## Old against new, on real processes

Seeds 9401 to 9403, which no tuning had used, ran alternately on groups of nine eight-core machines with TLS and `cgroup` limits. The hypervisor took 1 to 4 cores of each group.
No run had a violation. Cells are the missed screens, and then the missed sweeps, of each seed.

| Workload | Of about | 104ecf8 | 72a8a0c |
| --- | --- | --- | --- |
| `rack-stampede`, 320 clients | 390,000; 6,080 | 24, 18, 13; 148, 106, 87 | 3, 9, 3; 2, 3, 0 |
| The same, 2 clients | The same | 13, 11, 9; 24, 3, 6 | 9, 1, 1; 1, 0, 0 |
| `real-scorers`, without poison rows | 300,000; 6,070 | 2, 1, 8; 4, 2, 2 | None |
| `overload` | 330,000; 3,560 | 0, 13, 3; 822, 881, 809 | 1, 1, 32; 653, 643, 629 |
| Its burst's goodput; its sweeps' floor | | 77, 68, 72% | 90, 89, 88%; 559, 531, 520 |

**Each mechanism by itself.** With `window_batches=1000000`, 72a8a0c binds rows early, and missed 0, 12, 12 screens and 16, 19, 1 sweeps with 320 clients. So late binding
takes the missed sweeps from 36 to 5. The first engine missed 341 with 320 clients and 33 with two, and the new one 5 and 1: the thin client and the shards remove most of what the callers cost.

Single runs of 72a8a0c on the same machines:

| Run | Screens missed | Sweeps missed | Other figures |
| --- | --- | --- | --- |
| `fanout-tail`, 120 s on 27 machines | 11 of 179,274, all without a catalog majority | 0 of 8,454 | Sweep p99 92 ms; work ratio 1.048 |
| T3 for 100 s, two seeds | 2 of 715,714 | 15 of 10,169 | 12 were refusals |
| `version-skew` | 8 of 225,300 | 0 of 2,788 | |
| `crash-recovery` | 7,792 of 262,686 | 84 of 3,374 | All in the planned outage of the catalog majority |
| `rack-stampede` through gateways; over HTTP | 4; 120 | 0; 2 | 83 of the 120 waited for a stalled node |
| `rack-stampede`: `static`; `hedge`; `hedge` at the 90th percentile | 498; 1; 19 | 484; 48; 24 | `adaptive` on their seeds: 3 and 2; 9 and 3; 3 and 0 |
| `hot-spots`: `adaptive`; `static`; `hedge` | 1; 2; 2 | 9; 1,330; 187 | Work ratios 1.10; 0.96; 1.26 |
| `real-scorers`: `adaptive`; `static`; `hedge` | 0; 29; 1 | 0; 370; 5 | |
| `rack-stampede-hard`: `adaptive`; `greedy` | 98; 157 | 148; 345 | The floor is 3 sweeps |

In all classes together, `adaptive` has 5% of the best baseline's misses on `hot-spots`, and 49% of `greedy`'s. On `rack-stampede` it has 7% and 24% of those of the two `hedge` runs.
The gRPC stack runs on one machine only, and was last compared [with the first engine](site-baseline.md).

### The first comparison

Seeds 9201 to 9203, old and new alternately on the same nine eight-core machines, with TLS and `cgroup` limits. Cells are the missed screens and sweeps of each run.
The last column ran later, on other machines.

| Workload | 104ecf8 | 2774865 | 59328c4 |
| --- | --- | --- | --- |
| `rack-stampede`, 320 clients | 29, 48, 29; 315, 752, 343 | 0, 5, 8; 6, 104, 52 | 21, 17, 3; 89, 34, 20 |
| The same, 2 clients | 47, 81, 165; 511, 910, 1,323 | 1, 40, 39; 41, 320, 155 | |
| `real-scorers` | 217, 747, 46; 127, 471, 47 | 0, 0, 0; 3, 72, 1 | |
| `overload` | 144, 52, 664; 996, 1,067, 944 | **27,215, 24,116, 20,621**; 1,021, 1,064, 945 | 54, 24, 32; 725, 805, 705 |

2774865 still has the feedback loop that is described below. In the burst, 104ecf8 answers 53% of the join capacity, and 59328c4 83%.
The hedge's parameters were chosen on these same seeds: postponing up to 3 times the usual latency missed 38, 95 and 23 screens of `rack-stampede`, and a budget of 10% instead of 5% missed 2, 20 and 11.

Single runs of a build shortly before 35b9f8d:

| Run | Screens missed | Sweeps missed |
| --- | --- | --- |
| T3, on eight machines that lost 4 cores to the hypervisor | 420 of 356,747 | 2,735 of 4,928: 1,360 refused, and 1,194 late in scoring. Admission does not model the intake nodes |
| `crash-recovery`, outside the planned outage | 477 of 224,246, waiting for a pin at 13 to 15 s | 9 |
| `rack-stampede` through gateways | 55 | 203 of 5,948 |
| `simulate near-capacity --count 200`; 104ecf8 in parentheses | 693 (6,259) | 1,184 (1,049) |

The last row is 26% of the old misses, against a target of 20%, and its sweeps are no better. In eight seeds that were traced on an earlier build, nine tenths were refusals,
mostly while a rack was down or slow. The floor was 0.

## What each change gained

*Simulated* runs are shortened workloads with 2,000 rules. *Doubled* ones also have twice the simulator's packet costs, which is nearer to the virtual machines.
Compare only within a row.

| Change | Run | Before | After |
| --- | --- | --- | --- |
| Batches of 10 ms instead of 20 | Simulated `overload` | 25,400 rows/s | 30,000 |
| The same, the other way | Real `rack-stampede`, 50 s, five hosts, one run each on different hosts | 245 sweeps missed; engine's share 17% | 139; 12% |
| The silence timeout uses the pool's round trip, not the node's | Simulated flapping rack | 68 sweeps missed | Roots no longer wait for a paused coordinator |
| No round-trip samples from coordinators, which are probed only when late | Simulated flapping rack | 21 of 4,997 sweeps | 0 of 3,015, doubled |
| A progress report postpones a screen's hedge | Doubled slow rack | 37 screens; 116 hedges/s | 2; 64 |
| Work is repeated only on a coordinator below full load, with less diversion | Simulated `fanout-tail`, coordinators of 0.6 core | 3.1% of screens | 0.28% |
| No diversion of screens by load | Real `overload`, two runs each | 21,304 and 34,527 queries failed | 7,165 and 15,559 |
| No hedge while all screens are as late, and a budget of 3% instead of 10% | The same, with diversion | The same | 23,396 and 17,030 |
| Both | The same | The same | 1,146 and 2,813, of which about 1,000 are shed sweeps |

The simulator and real processes disagree about the batch size, because a real exchange costs a half-core worker about 0.5 ms. The default lies between.

## The feedback loop at a saturated coordinator

The first real runs of `overload` missed 30% of the burst's screens, which the simulator had not predicted. A busy coordinator lost screens to the others.
Even a few screens of a group cost a coordinator that group's three writes in every flush, so soon every coordinator wrote to every group, and they and
the intake nodes saturated. `GroupSharing` then diverted only to a coordinator that was nearly idle, or from one that stalled. [A factor](thin-client.md) has replaced it.

These did not help in doubled simulations of two seeds, where the loop cost about 8,500 screens and no diversion about 2,100:

| Attempt | Screens missed |
| --- | --- |
| Shedding after a shorter wait | 17,247: a refusal costs about half of a screen |
| A load report that fades in 0.3 s instead of 2 | 14,242 |
| A batch delay of 40 ms; a silence timeout of 30 ms | 8,818; 8,840 |
| A smaller hedge budget alone | 8,158 |
| Parts that leave a busy coordinator later | 7,749 |
| Diverting only to idle coordinators, without refreshing their reports | 7,236 to 9,051: every report dates from before the burst |

Diverting nothing once every report exceeds 0.9 halved the misses, but a single hot group then no longer spread over idle coordinators.

## A busy coordinator took itself for a stalling one

`LoadMeter` counts late ticks as stalls, which is how a throttled coordinator is found. But a loop that is half busy also runs long iterations. It then reported a load of 0.85, and
at 80% a load of 1.7, so callers sent its work to others that were as busy. A delay that the thread's own CPU time explains no longer counts.
The runs are simulated with the higher costs of [admission-estimates.md](admission-estimates.md), and the cells are missed screens.

| Late ticks count | `larkspur` at 60,000 scans/s, 3 s | `mixed-deadlines`, 7 seeds | One slow rack, 7 seeds | Racks that slow down in turn, 7 seeds |
| --- | --- | --- | --- | --- |
| Always | 9,364 in one seed | 620 | 3 | 14 |
| Never | 0 in two | 146 | 125 | 81 |
| **Unless the loop's CPU time explains them** | 2 in two | 146, with the two allowances added | 12 | 19 |

## Open problems

- **A cold fleet** fails queries for 30 s at 40,000 scans/s, and for 40 s at 60,000, on commit 2774865. The first engine took 20 s. [cold-start.md](cold-start.md) has the cause and the fix.
- **Plain HTTP callers** still miss more than Java callers; see [http-forwarding.md](http-forwarding.md).
- **The engine's share of a join worker** is 10 to 12%, against 4% in the target. It puts T3 at the join tier's capacity.
- **Excess work** is about 4% under a slow rack, and 2% in the simulator.
- **Moved rows** leave in ever smaller batches (89, 44, 22, …), because each counts double but the queue does not. Weighting the queue too saved 3% of the
  exchanges in a simulation, but separated the queries of a failing batch later, so it was not kept.
- **Busy hosts.** The same `rack-stampede` run missed 166 sweeps on five hosts that were about 75% busy, and 10 on eleven.
- **Constants.** The query path and client have about 185 numeric constants, limits included, against 206. The 29 that tune the scheduler are in `SchedulerConfig`.
