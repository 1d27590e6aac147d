# A scorer of 5 ms in child processes

**Problem.** `two-scorers` is `real-scorers` in child processes, with a second scorer of 5 ms that 0.1% and then all of the scans need. It missed 16% of its screens on 32 cores, at a load that the simulator served almost without a miss.

## Which load is feasible

The workers have 25 cores, and 20 beside the slow rack. A row that needs both scorers costs 5.5 ms.

| Case | Bound, without any overhead |
| --- | --- |
| With reuse, each scan is computed once | 4,500 scans/s, and 3,600 beside the slow rack. The 5,000 of `real-scorers` are infeasible |
| With `--reuse off`, sweeps compute each scan 2.5 times more | 1,300 and 1,040 scans/s |
| A heavy row, of which 0.6% of the screens have one, costs 82 ms. That takes 165 ms on a join worker and 330 ms on an intake node | A tenth of the deadlines are shorter, so at least 0.06% of the screens miss at any load |

The workload therefore has 1,200 scans/s. The standard rates can hold only with `--set cost.heavy_row_share=0`.

## Causes

The earlier guess was the five hand-offs of a batch. The scheduler statistics of each thread refuted it: they took 7% of the workers' CPU time, and about 6 ms beside a call of 10 to 20 ms.
The same statistics showed JVMs starting in a run without any harmful row. A start takes several seconds of a worker's quota, which makes further calls overdue.

| Cause | Fix |
| --- | --- |
| A call that became overdue 200 ms after another was also run in an isolated process, in case it waited for a lock | The process reports each call's thread state. Only a call that waits is duplicated, or one that has computed for a second |
| On a slow worker the control row was overdue too, so the worker failed over and suspected sound rows | A control row that computes gets a second |
| A scorer's first call had a timeout of 20 ms | It gets 100 ms while it computes |
| Each query with an overdue row started its own calls, three at first and more on a timer | `OverdueRows` sends them to the running calls, of which a costly scorer gets two |
| A checkpoint between a scorer of 0.3 ms and one of 5 ms cost a further exchange, of up to 75 ms | They are fused |
| The needed share took 300 rows to rise to where scoring first is cheaper | 32 consecutive rows raise it at once |
| Tasks stayed on slow nodes, and left silent ones that were computing | [Move costs](move-costs.md) |

## Measurements

Real processes under `cgroup` limits, with reuse. Each figure is one run, and none had a violation. Queries with a poison row are not counted.

| Run | Version | Screens missed | Sweeps missed |
| --- | --- | --- | --- |
| Eight workers on four cores, 120 scans/s, heavy rows | Before | 85 of 2,126 | 10 of 350 |
| | Without failovers of slow workers, and with `OverdueRows` at three calls | 89 | 15 |
| | With the first four fixes | 11, of which 10 had a heavy row | 3 |
| `two-scorers` on 32 cores | Before | 5,636 of 36,185; 650 within 2 s of the step | 1,388 of 3,012 |
| | With the first four fixes | 516 of 36,045; 202 | 200 of 3,040 |
| The same without heavy rows | With all but the needed share | 401 of 36,128; 378, and 22 in the next second | 69 of 3,116; 65 within 2 s |
| `on-demand` with three steps up, `--reuse off` | With the first four fixes | 0 of 1,891 | 0 of 77 |

Beyond capacity, screens come first. Simulated with 27 workers, `--reuse off` and about 120% of their capacity, 2 of 7,064 screens missed, and 35% of the sweeps, nearly all with 429.

**What failed.**

- The simulator was no guide to heavy rows: there, a long call stalls its worker's event loop, so no call becomes overdue.
- Learning a scorer's cost from the median of its first five rows changed the batches of `SharedBatchTest`, and had no measured gain. It was dropped.

**What remains.** At full size, a third of the screens miss in the two seconds after the step, and the cause is not established. The simulator and eight real workers miss almost none there.
The faster needed share was not run on real processes. Another candidate is that 70 idle processes compile their batch path at once, out of their workers' quotas; a warm-up at their start is untested.

**Test.** `StalledProcessTest`, `ProcessSandboxTest`, `OnDemandScorerTest`, `OptimizerTest` and `ScorerModelTest`.
