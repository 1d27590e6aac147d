# Simulator and checker

Every time below is from a shared 32-vCPU host with a load average of 20 to 130, and from one run.

## The catalog's log

Ratis has its own threads and clock. Writing a second Raft for the simulator would test code that never ships, so the simulator
has one global list of commands and exercises only what `ReplicatedLog` allows. It cannot find a defect in the rejoin protocol.

## Calibration

The small `rack-stampede`, on real processes: 191 CPU seconds, `belt` p99 79 ms, `sweep` p99 179 ms.

| Wake-up, send, receive, message (µs) | CPU, s | `belt` p99 | `sweep` p99 |
| --- | --- | --- | --- |
| 35, 30, 15, 10: from 200 µs for an echo between warm JVMs | 108 | 56 | 162 |
| 80, 60, 40, 25: chosen | 163 | 82 | 184 |

`fanout-tail` could not serve: its 245 real processes saturated the host and missed 55%.

At 1,000 machines and 400,000 scans/s for one second, with the first row's costs, 84 coordinators gave a `belt` p50 of 21 ms with no
miss, and 250 gave 97 ms with 1.4%. With the second row's costs, on a later commit, and 84 or 168 coordinators, the first rule change is never acknowledged.
That was a defect of the product; see [rule-distribution.md](rule-distribution.md#congestion-collapse-at-584-workers).

### Two cost profiles

The costs chosen above, now the profile `high`, charge coordinators almost twice their real CPU time. At 60,000 scans/s they missed 48% of screens, where
real machines missed 0.005%. The profile `calibrated` halves the costs of packets, and charges 170 µs for a worker's wake-up and 50 µs for a coordinator's.
Those values were fitted to the full fleet. They were then compared, unchanged, with [real processes](peak-baseline.md) on `peak-cell` at 4,000 scans/s, one run each:

| | Real | `calibrated` | `high` |
| --- | --- | --- | --- |
| Engine cores: coordinators | 1.02 | 0.99 | 1.85 |
| Intake nodes | 2.1 | 2.5 | 1.9 |
| Rule and mixed workers | 0.7 | 0.8 | 0.8 |
| Catalog | 0.35 | 0.18 | 0.31 |
| Packets/s | 18,400 | 19,300 | 18,900 |
| `belt` p50 / p99, ms | 23 / 56 | 19 / 41 | 21 / 44 |
| `sweep` p50 / p99, ms | 52 / 118 | 45 / 97 | 49 / 105 |

Both profiles understate the tail. Miss rates near saturation were not compared, because the real run at 6,600 scans/s was void.
The fault tests keep `high`, under which overload is easier to provoke.

## Speed

The goal of `rack-stampede` in under a minute is missed: it takes about 200 CPU seconds. The profile is flat. No method has over 4%,
the event queue has about 2%, matching 11%, recording the history 6% and checking it 9%. Four collector and page settings were within
15% of each other. Workers share one index for each version, which saves memory; its effect on time was not measured alone.
A later profile was as flat, apart from the checker's 23%, which runs on other threads. Transparent huge pages gained nothing: 97 to 122 CPU
seconds for 33 simulated ones, against 104 to 114 without, on a busy host.
Running racks on separate threads would shorten one run but not a set of seeds, and was not built.

The checker matches each row once against the rules of all versions, and filters by version afterwards. Replacing its tree of
instants by time buckets gained nothing measurable (25.8 s and 28.4 s for a million scans and 3.7 million swept rows, under different
host loads); it stays because equal instants were quadratic.

## What the random faults found

| Defect | Rate |
| --- | --- |
| A page that listed a row twice made the next rewrite fail the sweep | 4 of 100 seeds |
| An attempt whose rows others had committed was marked completed, and never cancelled | 1 of 3,000 |
| A reroute kept rows on a removed worker, and failed the query | 1 of 10,000 |
| Admission ignores deadlines: a long sweep's backlog refuses a short sweep that would run first. Since changed in `Admission` | 5 of 3,000 |

Four checks were wrong, and were changed by their author:

- Idleness within 100 ms was required of runs that drop cancellations. These now have until the deadline.
- The liveness load could exceed one join worker's capacity. The stand-in costs and the lookback window are now smaller, which also
  hides the admission defect above.
- A removal with an unknown outcome took effect after the node was added again. The node was then restored once more. The catalog now refuses a superseded change, so that workaround is gone.
- A client that was busy for 43 ms ended queries late. Clients now cost nothing, and the grace went from 20 ms to 0.

### Review of the changed checks

These four, and the benchmark's grace for P6, were reviewed independently of the author of the checks and of the engine.

| Check | Verdict | Now |
| --- | --- | --- |
| Idleness | The reason was right, but the check was too weak. It ran only after the audit, and then waited 10 s, five times the load's longest deadline, so it could not see a task that outlives its deadline by seconds | It also runs directly after the load, and waits 100 ms or the load's longest deadline |
| Liveness load | **Rejected.** The smaller load hid the admission defect, and a second one | The original costs and the 15 s window are restored |
| Restoring a member | Sound, because an unknown outcome may take effect later. But nothing checked the restoration, and the operator ignores refusals | At the end, every initial member must be in the topology and not draining |
| Clients without cost | Stricter than before: the grace is 0. It no longer covers a busy client, which only the benchmark does | Unchanged |
| P6 in the benchmark: 250 ms plus the longest stall | Too loose: 250 ms exceeds a screen's whole deadline, and the probe underestimates one stall by at most its 50 ms interval. Miss rates were not affected, since a late answer is a miss without any grace | 100 ms plus the stall. This was derived, and not tried on real processes. One stall still widens the grace of the whole run |

On the original load, no liveness failure in seeds 1 to 3,000 ends with a refusal, and the new checks fail no seed. Seeds 1077 and
1827 fail with a timeout of a long sweep, and are left failing. In 1077 the client's reruns after a rule change double the work of
the only join worker; see [design-review.md](design-review.md). Seed 647 failed in the same way before the planner's last tuning.
Seed 1827 has the same symptom, and was not traced. The earlier result of 10,000 passing seeds was on the smaller load.

Since the client cancels stale sweeps (83fd7ac), seeds 1077 and 1827 pass. [Other seeds](#the-last-liveness-failures) then failed.

The first three defects above now have tests in `ReplanTest`. Each test fails when its fix is reverted; the first versions of two did not.

## The last liveness failures

Five of 10,000 seeds failed, and 2764 joined them when the first fix changed the timing. The load, seeds and deadlines are unchanged.

| Seed | Cause | Change |
| --- | --- | --- |
| 7878 | The simulator. An iteration began at 5.3 s with a slowdown of 83, and was charged 10.7 s, although the fault ended by 6 s | A slowed iteration lets virtual time catch up every 10 ms, and keeps its order of inputs, tasks and flushes |
| 5057, 6934 | The `hedge` baseline sent duplicates to the only worker of a class, behind the original. In 5057, one sweep of 4,896 rows sent 15,807 to be scored. The required join load was only 0.47 and 0.43 | No hedge goes to a worker that has reported on the original |
| 2764 | A sweep's second rerun had 385 ms left, after attempts that were unfinished at 690 and 920 ms. `static` has no admission, so it ran ahead of a sweep of 14 rows, which missed | The client fails such a sweep. It still sends every first rerun, because one slow attempt can be a fault's doing |
| 6400 | Four `lookback` sweeps in 0.4 s and their reruns, with dropped cancellations: a join load of 1.06 to 1.20 | The check was wrong |
| 8029 | Five `lookback` sweeps in 1.1 s: a join load of 0.87. With scoring, the worker's stages ran for 1.86 of the 2 s | The check was wrong |

The new check is [below](#excused-misses). Options that were dropped:

- Excusing a miss while the workers are busy would have hidden the duplicate hedges and the stale attempts.
- Comparing with a run without faults would hide every defect that needs no fault, such as the one in admission.
- The first version counted the joins of sweeps with later deadlines. They fill the capacity that a wrong refusal frees, so it excused
  over-eager refusals: 647 at 0.93 and 9394 at 1.08, which are now 0.46 and 0.79.
- The first threshold was 0.9, which 8029 fails. 0.85 was chosen after seeing that. It is the highest load at which the scheduler is
  meant to miss nothing, and the share of the slack above which admission refuses. 8029 is therefore not proven infeasible.

Defects put back, with the new check. The first ran on the 193 seeds with one join worker and the highest join cost, with the first,
laxer version. The next three ran with the final version, on a few chosen seeds.

| Defect | Failing seeds |
| --- | --- |
| Admission ignores the deadlines of the queue | 12 of 193, with refusals of short sweeps |
| The client does not cancel stale attempts | 1827, 3008, 7610, 8029. The miss in 9394 is excused at 0.88 |
| Long sweeps are refused at a third of their slack | 647, 6400, 9394 |
| A hedge goes to the original's worker | 5057, 6934 |
| A suspect worker never recovers | **0** of 100, with no excused miss, so the old check passed it too. A suspect is still used as the last resort |

## Can it fail?

One-line defects in the engine, 150 seeds each:

| Defect | Failing seeds |
| --- | --- |
| No fsync of segments | 27 (P8) |
| A read quorum of 1 | 62 (P8) |
| A replica answers before it has recovered | 21 (P8) |
| A pin from one replica | 21 (P3, P7) |
| A worker joins with its newest version | 75 (P1, invariants) |
| A pin without write-back | **0**, and 0 of 500 with lagging followers. Only a scripted test can cover it |

## The bound for excused misses

The liveness check first excused a `lookback` miss above a join load of 0.85, a bound that had been lowered from 0.9 to pass seed 8029. A review rejected that: only a load above 1
shows that no schedule could have met the deadline, so anything less loosened the test. With a bound of 1, seed 8029 failed, and its trace showed a defect. Scoring and the join shared
one window, so the intake node idled while a join was queued, and the join worker then idled during scoring. Each stage now has its own window.

Neither check had noticed a worker that stays suspect, because the others can carry the load. Each seed now checks that too.

All 10,000 seeds then showed three more failures. Two were the `static` policy waiting for a task that a half-open connection had lost; it now fails the query at once.
In seed 6400, five sweeps missed during one overload with dropped cancellations, three at loads above 1 and two below, one at 0.83. No schedule passes that seed, and which sweeps give way
is the scheduler's choice. So a miss during an infeasible one is excused too. A seed without an infeasible interval still allows no miss. Two attempts left that seed failing and were
dropped: an admission margin of at most 75 ms, and a load taken up to later deadlines too, which gave 0.97.

## Seeds 6761 and 8029

Changes to the catalog and the scheduler shifted the timing of every seed, and these two then failed the liveness check. Both drop cancellations and have one join worker. The check was not changed.

- In 6761, rule changes came faster than a `lookback` sweep could finish. A [longer handover](version-pin.md#sweeps-that-take-longer-than-the-interval-between-changes) fixed it.
- In 8029, five reruns need about 2.5 s of joins in the 1.8 s that remain, so no schedule answers all. The join load of the last one was 0.87 to 0.92, because it omits the rows that the other
  missed sweeps lack, and the scoring that forced replans put on the join worker. The reruns themselves were the defect; see [the handover](version-pin.md#a-follower-cut-the-next-handover-short).
  Since that fix all 10,000 seeds pass the unchanged check, and no miss is excused.
- Tried and dropped: pings that carry the client's delivered version, so that a coordinator ends older sweeps without a cancellation. It fixed neither seed.

With the second engine, 6400, 8029 and 9394 failed once more, and the check is again unchanged. In 6400 and 9394, admission kept an eighth of a 2 s deadline as its margin; the margin is now
at most four batches. In 8029 the forced duplicates of scoring ran on the only join worker; such a duplicate now waits for an intake node while its original still runs. Larger batches for
the duplicates made it worse, and keeping all scoring off a saturated join pool did not suffice.

## A cgroup quota for each process

The simulator limited only the stages, so packets were free, and `overload` answered 90% of the join capacity where real processes answered 81%.
`CpuQuota` now charges every thread of a process to one quota, with the benchmark's period and burst. It keeps one virtual time instead of a
token count, so threads can charge it out of order.

Seven runs of commit d38593a, each alone on an 8-vCPU guest, with 10 intake nodes, 6 join workers of half a core, 2 clients and 35 s. Cells are real / simulated.

| Scans/s | Load | Steal, s | Sweeps missed | `sweep` p50 | Join CPU, s | Intake | Coordinator | Thousand packets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,400 | Slow rack | 0.3 | 18 / 19 of 859 | 138 / 123 | 77 / 75 | 38 / 33 | 19 / 23 | 175 / 187 |
| 1,550 | Slow rack | 11.3 | 294 / 101 of 905 | 309 / 217 | 83 / 82 | 56 / 36 | 37 / 25 | 182 / 203 |
| 1,300 | Slow rack, smaller sweeps | 1.8 | 0 / 0 | 63 / 49 | 72 / 69 | 42 / 31 | 25 / 24 | 183 / 196 |
| 4,500 | Slow rack, a fifth of the cost | 4.5 | 0 / 0 | 61 / 70 | 63 / 64 | 36 / 31 | 29 / 36 | 194 / 209 |
| 500 | | 1.8 | 0 / 0 | 22 / 17 | 36 / 32 | 31 / 15 | 21 / 15 | 116 / 116 |
| 1,400 | | 1.9 | 0 / 0 | 95 / 77 | 82 / 78 | 45 / 32 | 22 / 22 | 169 / 169 |
| 3,000 | | 5.1 | 524 / 497 of 854 | 345 / 338 | 98 / 96 | 50 / 39 | 18 / 22 | 160 / 164 |

The constants were left unchanged. They fit the quietest host, and the workers' CPU time beyond the stand-ins differed by a factor of 2 between the hosts
of the first two rows, which is more than a fit would gain. Idle processes cost more than the model says.

**Wrong guess: that this error carries over.** At full size on commit 104ecf8 the simulator was far too optimistic; see
[the table below](#error-against-real-processes). In `overload`'s burst it missed 71 screens and 804 sweeps, against 13,230 and 927.
That commit runs scorers on threads of their own. We suspect that those hand-offs cost more than the modelled 80 µs, and that the kernel throttles a process early
when its threads hold quota on several processors. Neither was isolated.

Six of random-fault seeds 1 to 10,000 fail on 104ecf8. In 5129, 6317, 6841, 7371 and 7809 a worker does not become idle, and 8029 misses a `lookback` sweep.
The check, seeds and deadlines were not changed. The causes were not traced.

## Excused misses

The mean load is below capacity, but a few close `lookback` sweeps, which read 15 s of scans, can exceed one join worker. The liveness
check excuses the timeout or refusal of such a sweep if its join load is above 1, or if it overlaps in time with such a miss. It excuses
no other class or error. The command prints each excused miss with its load, and counts them.

The join load is the required join time between the sweep's start and its deadline, divided by the capacity of all join workers. It
comes from the messages on the network and the workload's costs, and uses no estimate of the engine.

| Required | Not required |
| --- | --- |
| The first join of a row for each query and rule version | A repeated join, by a hedge, a move or a failover |
| The rows that the missed sweep still lacked | Joins of a sweep with a later deadline; scoring; messages |
| Joins for a version that a rerun has replaced, in runs that drop cancellations | The same joins in all other runs |

No miss in seeds 1 to 10,000 needs this excuse.

## Error against real processes

Each cell is one run, real / simulated, with the same seed and `cgroup` limits on AMD EPYC guests.

| Commit, vCPUs | Run | Sweeps missed | `sweep` p50, ms | `belt` p99, ms | Join CPU, s | Intake CPU, s |
| --- | --- | --- | --- | --- | --- | --- |
| d38593a, 8 | A fifth of `rack-stampede` with a slow rack | 2.1% / 2.2% | 138 / 123 | 102 / 116 | 77 / 75 | 38 / 33 |
| d38593a, 8 | The same at 1.4 times its join capacity, with no slow rack | 61% / 58% | 345 / 338 | 67 / 61 | 98 / 96 | 50 / 39 |
| 104ecf8, 32 | `rack-stampede` at 7,150 scans/s with a slow rack, 2 clients | 14% / 1.1% | 282 / 194 | 153 / 106 | 255 / 248 | 139 / 112 |
| 104ecf8, 32 | The same with 320 clients | 84% / 5.4% | 389 / 245 | 294 / 112 | 202 / 250 | 114 / 116 |
| 104ecf8, 32 | `hot-spots` | 3.9% / 0 | 176 / 110 | 142 / 58 | 250 / 227 | 178 / 131 |
| 104ecf8, 32 | `real-scorers` | 24% / 0 | 202 / 89 | 261 / 79 | 452 / 404 | 269 / 155 |

**Treat simulated miss rates near saturation as a lower bound.** The simulator understates the join workers' CPU time by up to 11%, and that of intake
nodes by 13 to 50%. A scorer's sleep costs it no CPU time. It does not reproduce the collapse with 320 clients.

## The first engine at 1,000 machines

`bin/shunt simulate --workload workloads/larkspur-headroom.json` runs 1,591 nodes at 400,000 scans/s for 4 s, with a slow rack, a paused rack and delayed rule changes.
It takes about 8 minutes, and ran with a heap of 28 GiB. **Shunt keeps its promises at this size, but misses its targets.** The figures are from one run of commit 42405f3.

| | Target | Result |
| --- | --- | --- |
| `belt` missed | 0.001% | 28 of 800,371, 0.003% |
| `belt` p50, p99 | p99 50 ms | 50 ms, 120 ms |
| `sweep` missed, with about 9,000 rows each | 0.01% | None of 390 |
| `sweep` p50, p99 | | 157 ms, 331 ms |
| Work ratio | 1.10 | 1.013 |
| Writes unconfirmed at the deadline | 0.05% | 0.12%, with a rack paused for a quarter of the run |
| Slowest rule acknowledgement | 3 s | 2.3 s |

Each coordinator starts one pin round in 200 µs times the number of coordinators, which keeps the catalog below saturation. With 336 of them a screen
waits up to 67 ms for its pin, and that sets its latency.
