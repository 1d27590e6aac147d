# A physical plan, and `on_demand` scorers

**Problem.** The plan was a fixed chain. The scheduler chose a pool for each batch, but nothing held those choices, no revision compared alternatives, and four of the eight
places that recorded a revision bypassed the `Reoptimizer`. All scorers shared one cost estimate. Every scorer ran on every row: with one of 5 ms that 0.1% of the rows need, that is 11 times the necessary work.

## Design

[docs/plans.md](../../docs/plans.md) describes the result. These were the decisions.

**Choices with two alternatives, decided in turn.** The plan is a chain, so there is no search space that needs a memo. Each choice names one statistic from 0 to 1, and bisection of the same cost
function finds its validity range. An order is costed on the pools that suit it, because with the pools fixed a costly scorer would be judged on the pool that was chosen for a cheap one.

**Pools are planned, nodes are not.** The pool was chosen for each batch, and that choice balanced the pools, so it sits at its break-even point. Revising at each crossing would have made most sweeps count as replanned.
Utilization is therefore checked every 250 ms, selectivities at each checkpoint, and a batch still overflows to the other pool.

**Stages are sets of scorers.** A row had an index into the chain. It now has the set of scores that it holds, and its stage follows from that set and the current plan. A switch only queues the waiting rows again.

**What the first join returns.**

| Option | Cost for a row that needs the scorer | Outcome |
| --- | --- | --- |
| The needed scorers; the row is joined again | A second join: 7% more with a scorer of 5 ms and a join of 0.4 ms, and the optimizer avoids it at high shares | Built. A verdict still comes from one join with all of its scores |
| The undecided rules with their thresholds; the coordinator tests them | No second join | Not built. Every holder of a verdict (cache, archive, rebase, recall, shadow rules) would carry a list of unbounded length |

The demand counts rules for each scorer, so that a delta can update it. A rebase joins a row again only if the set of its needed scorers changes.

**Failures before the demand is known** are dropped, and the row is joined without that score. Banning `score_first` after any failure was rejected: one broken worker would then fix the order for a cluster whose rows all need the scorer.
The ban follows only a failure on a row that turns out not to need it. Faults, pauses and suspicions are now kept for each scorer, or a broken `on_demand` scorer would have taken its worker from all rows.

**Recalls choose the scores that a join sees.** A preview, and a recall whose workers have dropped its version, join under one version and report another. A delta translates the
changed rules, but an unchanged shadow rule had seen the scores that the joined version needed, so `shadow_rule_ids` could be wrong, and a scorer could fail a row that did not need it.
Sending each shadow rule's scorer with the match would have repaired only the removals. A recall's first join now sees no `on_demand` score, and reports the demand. The coordinator translates that,
and rows that need a score are joined again with exactly the result's scores. A recall thereby loses `score_first`, which costs a second join for the rows that need a score.

**Task moves** first kept their tuned rules, and [are now costed](move-costs.md).

## What failed

- Estimates were taken when a row was queued. The first large screen with a new scorer sent batches of 125 rows of 5 ms. Taking them at dispatch instead made `ScorerSandboxTest` crash two processes, because a scorer that
  had become cheap let all rows leave in one tick. The higher of both estimates is used.
- Queueing rows again reset their stage's wait. With a switch on every tick, a recall's last rows waited forever for a fuller batch (random-fault seed 30000006).
- The margin of 3% first applied to all bytes of a recall, so a small filter never left the replicas. It now omits the rows that travel either way.
- Bisection returned its invalid bound, which put a selectivity of exactly 1 inside the range.

## Measurements

On real processes on four cores of a shared machine, with `--reuse off`. No run had a violation.

**Order.** `on-demand` with `cgroup` limits, a warm-up of 12 s and phases of 15 s. The policies alternated over seeds 21 to 23. The figures are the cores that all nodes used.

| Policy | 0.1% need the scorer | All need it | Missed of 4,446 screens and 178 sweeps |
| --- | --- | --- | --- |
| `adaptive` | 0.61, 0.64, 0.68 | 1.60, 1.59, 1.71 | 10 and 1, all in one run, within 2 s of the step |
| `join-first` | 0.67, 0.60, 0.68 | 1.97, 1.89, 1.58 | 40 and 6 |
| `score-first` | 1.49, 1.45, 1.44 | 1.47, 1.50, 1.64 | None |

`adaptive` used −9% to +6% of the better fixed order in the first phase, and +6.5% to +8.6% in the second. That includes the switch and the scorer processes' first load, which `score-first` had during its warm-up.
One run at 160 scans/s, with intake nodes of 0.25 cores, missed 66 of 2,417 screens, 61 of them within 2 s of the step. A step that multiplies the work by 11 therefore misses the standard rates.

**An empty scorer.** One intake node and one rule worker, with sweeps of 10,000 rows at 33,000 to 44,000 rows/s, alternating. Both workers used 6.0, 5.9 and 6.9 µs for each row with `scorer_process`, reading and joining included,
and 4.4, 5.2 and 4.3 µs without it. The child process thus adds 0.6 to 2.6 µs.

**A scorer that waits 30 ms,** in child processes of two workers of one core, whose 128 calls allow 4,267 scans/s. At 8,500 scans/s in screens of eight, with a deadline of 500 ms, they answered 3,831, 3,981 and 4,101 scans/s,
which is 89.8%, 93.3% and 96.1%. Up to 3% of the misses were timeouts, and the rest 429. The target of 5,000 scans/s on five cores was not run.

**No regression,** simulated with two seeds each against the parent commit. Neither missed a query without a poison row.

| Workload | `belt` p99 before and after, in ms | Sweep p99 |
| --- | --- | --- |
| `real-scorers`, first 30 s | 56.5, 57.3 | 173, 180 |
| `hot-spots`, first 20 s | 75.3, 76.0 | 312, 294 |
| `peak-cell` with reuse, first 12 s | 33.0, 32.2 | 56.6, 60.0 |

**Both again on the engine of 0.5.0,** one run of 10 s each. With the empty scorer, the workers used 5.4 µs for each of 486,000 rows, and 4.4 µs without the child process.
In a later run at 62,000 rows/s, the child processes and the threads that talk to them took 1.7 µs a row.
Three workers of one core, with a capacity of 6,400 scans/s for the waiting scorer, missed none of 6,236 screens at 5,000 scans/s. At 12,800 they answered 6,155 scans/s, and refused the rest.

**`real-scorers` on 32 idle cores,** with `cgroup` limits, a warm-up of 20 s, and its three timed faults moved into a run of 30 s. Seeds 71 to 73 alternated with 0.3.0, whose first run was void with 158 s stolen.
Neither missed a query without a poison row. The sweep p50 was 117 to 122 ms against 93 and 94, and a scan took 3,301 to 3,350 µs against 3,064 and 3,103, with 7% more rows checked. The cause is that [first reads wait for the next write](batch-timers.md), and a sweep for the latest of ten coordinators.
Simulated without that wait, on two seeds of 5 s, the sweep p50 fell from 91 to 70 ms, and the cluster used 4% more CPU time, which is 13% more of the engine's. Neither missed a query, so the wait stays.

**Both scorers in child processes under CPU limits miss the standard rates.** One such run had 20 intake nodes, 30 join workers, 1,000 scans/s and 10 sweeps a second. It missed nothing while 0.1% needed the second scorer,
and then 901 screens and 118 sweeps in 15 s. The simulator, which has no child processes, missed 0.08% of all screens. Eight workers on four cores, without faults, missed 1.5% and 1.3%.
In their traces, a task of 0.2 ms took 50 to 165 ms on an intake node of 0.25 cores. A batch passes five threads, and each probably waits for the next period of the quota. That guess was wrong: [the cause was process starts](costly-scorers.md).

| Change | Result |
| --- | --- |
| "Stop the timers of idle scorer processes" | The throttle threads, which took 153 ms of CPU time a second, left the list of the eight busiest. The one run after it had more stolen time and a newer engine, and missed 3.0% |
| "Keep costly urgent rows off busy intake nodes": count an intake node's queue in a row's urgency, and never split a cheap scorer from a costly one | Simulated at 1,300 scans/s, screens missed 0.22% against 0.25%, and sweeps 7.3% against 6.8%. The only real run missed 7.8%, and those of its parent did not finish. Removed by "Remove the queueing term for intake nodes" |

## What remains

- Random-fault seeds 5004075 and 8029 each missed a lookback sweep after their faults on one intermediate commit, waiting for a lone intake node, and passed on later ones without a fix. The cause is not established.
- The cost of a byte, 5 ns, is an assumption. A worker reports one speed for all scorers.
- A cached verdict whose demand changes loses its `on_demand` scores, and computes again those that it still needs.

**Test.** `OptimizerTest`, `OnDemandScorerTest`, `OnDemandScorerIT`, `ArchitectureTest`, and random-fault seeds from 30,000,001.
