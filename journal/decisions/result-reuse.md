# Reuse of scores and verdicts across queries

## Problem

`peak-cell` sweeps each scan 3.75 times after its screen, so 0.3.0 scores and joins it 4.75 times. At 16,000 scans/s that needs 40 join cores, and the cell has 20.
It missed 3.4% of screens and 74% of sweeps ([baseline](peak-baseline.md)). No scheduler can fix that.

## Design

[docs/reuse.md](../../docs/reuse.md) describes the behavior. These were the choices. Options without a figure were not built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Layout | Eight generations, each one `int[]` with open addressing. Equal verdicts share an object, and the oldest generation is cleared and used again | A map of objects, which the serial collector would copy and trace. A set-associative table, which must rehash to grow, and needs a second structure with its own eviction for the verdicts |
| Scorer digest | Combined into the key, so two versions coexist during an activation | A table for each digest, which queries of both versions would clear in turn |
| The earliest deadline for a shared row | The more urgent sweep becomes the owner of a queued row | Passing a deadline to the owner: queues order pipelines, not rows |
| Notifying subscribers | In an event of their own | Directly, which reenters the owner's step when a subscriber ends and hands rows back |
| Screens | They own rows, but never look up or subscribe | Not owning: under a backlog, sweeps would repeat exactly the rows that are late |
| Rebase | One delta for each pair of versions and event loop, only if one thread is as fast with it as all workers are with the catalog | The rebaser of running queries, which fetches a delta for each part. On `cold-sweeps`, rebasing every hit would burn about 3 of the coordinators' 5 cores (by calculation) |
| Scoring at the replica | A choice of the optimizer, from the recent share of hits | Always, which scores every hit again: 9 cores on `peak-cell` (by calculation) |

In a loop over a full cache of 32 MiB (640,000 rows), a hit on a recent row took 30 to 60 ns, a hit on any row 0.6 µs, a miss 0.7 µs and an insertion 0.3 to 0.4 µs.

## Results

One machine of 32 cores with `cgroup` limits, one run each, no violation. A, B and C differ in more than the listed change, because batching and planning changed in between.

| Run | `peak-cell` at 16,000 scans/s | Seed | Screens missed | Sweeps missed | `belt` p50 / p99, ms | Verdict hit rate |
| --- | --- | --- | --- | --- | --- | --- |
| | 0.3.0 | 2 | 3.44% | 73.9% | 61 / 239 | |
| A | Reuse and home coordinators; 2 scorer activations | 11 | 1.10% | 4.24% | 27 / 197 | 0.77 |
| B | Also hedges only from silent coordinators, shared rejoins and a colder warm-up; 31 s stolen | 11 | 0.36% | 1.37% | 22 / 135 | 0.78 |
| B | The same with 1 activation | 12 | 0.20% | 0.52% | 21 / 71 | 0.78 |
| C | A responsive coordinator loses one screen at a time to a hedge; no activation; 16 s stolen | 13 | 0.27% | 1.05% | 22 / 121 | 0.78 |
| C | 50 s with 4 activations | 14 | 1.13% | 4.18% | 22 / 192 | 0.76 |
| C | The same on half of the cell: 8,000 scans/s, 10 join cores and 3 coordinators | 13 | 0 of 199,961 | 0 of 5,160 | 20 / 36 | 0.78 |

**The target of 0.001% and 0.01% is missed.** No run of 100 s missed a query after the step in load, or among the crashes. In C without an activation, all misses but one screen and three sweeps
were in the two seconds after the change of 10,000 rules. The full cell has no figure with reuse off at this rate and commit.

| `cold-sweeps`, 60 s, seed 11 | Missed | Swept rows that hit | CPU, s |
| --- | --- | --- | --- |
| Reuse off | None of 150,125 screens and 6,094 sweeps | | 1,330 |
| A cache of 0.25 MiB | None | 6% | 1,305 |
| The default cache, with the code of C | 5 screens | 46% a verdict, and nearly all their scores | 833 |

The five screens missed at the first two rule changes. Until then every verdict had hit, so the load probably rose by more than the factor of two for which an activation waits.

## Against 0.3.0

`peak-cell` as written, at 16,000 scans/s with `cgroup` limits, on an idle machine with 32 cores. e7f0652a and 1ddfb9c4 ran alternately, on seeds that nothing was tuned on.
1ddfb9c4 has reuse, home coordinators and the separate timers, so this is their joint gain. Its verdict hit rate was 0.78, and it was not run with reuse off. No run had a violation.

| Seed | 0.3.0: screens, sweeps missed | 1ddfb9c4: screens missed | Sweeps missed | `belt` p99 in ms | Stolen CPU seconds, each |
| --- | --- | --- | --- | --- | --- |
| 201 | 4.29%, 76.5% | 1 of 751,615 | 4 of 10,102 | 54 | 36.5, 0.3 |
| 202 | 2.20%, 70.9% | 86 of 750,669 | 28 of 9,975 | 62 | 0.6, 0.7 |
| 203 | 1.65%, 70.5% | 392 of 751,536 | 63 of 10,047 | 69 | 1.0, 0.6 |

Pooled, that is 0.021% of screens and 0.32% of sweeps, against targets of 0.001% and 0.01%. Every miss was in the window `rack_slow`, which also holds the change of 10,000 rules.

## What went wrong

**A large rule change was activated too early.** The catalog waited until the holders could carry the present load, but a change of 10,000 rules voids every cached verdict, and the load
doubles for 350 ms. In three simulations with four such changes each, 134 of 4,200 sweeps missed. Waiting for the capacity of twice the load, for at most 1 s, made that 0.
It costs 0.5 s of the acknowledgement's 1.5 s when workers get the version up to 2 s late.

**Hedges turned a stall into a collapse, which the simulator did not show.** A new epoch or version delays pins by 40 to 70 ms. Clients then hedged every running screen, which doubled the joins.
A hedge that wins also leaves its verdict outside the home, so sweeps compute the row a third time. In run A, one coordinator's pause during a rule change cost four seconds.
A third of the cell on four cores, with three activations in 22 s, missed 1,277 to 1,660 screens in three runs, and 4 when only silent coordinators were hedged.

**A wrong guess: cold code.** The warm-up's sweeps all hit, so subscriptions and restarts first ran in the interpreter. The warm-up now activates scorers and changes rules during its queries,
and running sweeps share their rejoins instead of each joining all its rows. Together that changed 1,412 missed screens to 1,277, which is within the noise.

**The simulator has no host.** It misses nothing at an activation. On the real machine, the cold cache adds 10 cores for 350 ms to the 17 in use, while each of 85 processes handles the new epoch.
Such seconds average 23 to 25 of the 32 cores, and coordinators fall silent in them. Half of the cell has the same utilization of its workers and missed nothing, so the likely limit is the host.
That is one run, with a sixth less load on each coordinator, and only real machines can confirm it. The last two of four activations missed 52 screens and the first two 4,482, so cold code may still matter.

## Keeping verdicts across a scorer activation

On 805 real nodes the hosts were 55% busy, and an activation still missed 4,245 screens and 86 sweeps. So the host is not the only limit.

| Option | Assessment |
| --- | --- |
| Keep the verdict if the new scores equal the old | Not built. Only the stand-ins keep their scores |
| The coordinator joins each row with the rules that test scores | Not built. It needs a further catalog request, which scans every rule, and an index that is compiled during the burst |
| A flag for rows that meet no such rule | Not built. One rule with only a `min_score` would set it on every row |
| The worker searches with the highest scores, and reports the thresholds | Not built. It gives up the index's pruning by score for every join |
| **The join records each comparison of a score** | Chosen. The same comparisons give the same match, so the ranges are right by construction, and they cost no further search |

A range can be narrower than necessary, because a pruned subtree counts with its lowest threshold. With the generated rules, which test a score only beside a keyword, nearly every row
has no range at all, so the gain there does not depend on the stand-ins' equal scores. Each row is still scored under the new digest, at the stand-in's full cost.

A seventh of the cell on five cores, with two activations, two changes of 10,000 rules and four small ones in 30 s, missed 139 screens and 37 sweeps before, and 3 and 0 after. Of those, 25 sweeps and then none
followed an activation. These are one run each, and the second also has shared deltas and a fix of first-use stalls. On the fleet an activation then missed about 1,900 queries, on slower machines. Those were
mostly screens that ran during it, and so started again. They now keep their verdicts too, which has not run on the fleet.

In that fleet run the first change of 20 rules, together with the start of the slow rack, missed 26,000 queries, and later changes nearly none. The cause is not established. The warm-up had
rebased only a few dozen rows, and now rebases thousands.

## Untried

- Removing the changed rules' ids from a cached verdict and joining only their new forms, which halves the cost of a rebase, and rebasing on the workers.
  For a change of half of the rules, that would halve the stand-in's burst. The real matcher's time hardly depends on the rule count, and each worker would build a second index.
- Making a new epoch or version cheaper for each process. It takes about 10 ms of CPU time there, half of it in the compiler.
- Sending a hedged screen's verdict to its home.
