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

**Task moves** keep their tuned rules. `TimeRule` already compared the time so far with the usual latency at a price, and now reports both. A lost or refused task has no alternative of staying.

## What failed

- Estimates were taken when a row was queued. The first large screen with a new scorer sent batches of 125 rows of 5 ms. Taking them at dispatch instead made `ScorerSandboxTest` crash two processes, because a scorer that
  had become cheap let all rows leave in one tick. The higher of both estimates is used.
- Queueing rows again reset their stage's wait. With a switch on every tick, a recall's last rows waited forever for a fuller batch (random-fault seed 30000006).
- The margin of 3% first applied to all bytes of a recall, so a small filter never left the replicas. It now omits the rows that travel either way.
- Bisection returned its invalid bound, which put a selectivity of exactly 1 inside the range.

## Measurements

MEASUREMENTS

## What remains

- In a preview, or a recall whose joins moved to a newer version, `shadow_rule_ids` can be wrong for an unchanged shadow rule on an `on_demand` score whose need differs between those versions.
  Such a recall can also fail on a scorer that only the newer version needs.
- The cost of a byte, 5 ns, is an assumption. A worker reports one speed for all scorers.
- A cached verdict whose demand changes loses its `on_demand` scores, and computes again those that it still needs.

**Test.** `OptimizerTest`, `OnDemandScorerTest`, `OnDemandScorerIT`, `ArchitectureTest`, and random-fault seeds from 30,000,001.
