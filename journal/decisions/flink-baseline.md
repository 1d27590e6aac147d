# The Flink baseline

## Problem

Shunt had been compared only with its own policies and with a stack built on gRPC. A user who needs rules applied to a stream would look at
Apache Flink first. A prototype with its own load generator had suggested that a tuned Flink misses no more than Shunt, but nobody had checked its answers, and the two had different faults.

## Design

The job runs under `shunt bench`, so the launcher, CPU limits, faults, load generator and checker are the same code.

| Question | Choice | Reason |
| --- | --- | --- |
| Input | A socket on each task manager | A message broker would add a hop, and its latency would be blamed on Flink |
| Rules | Files that each task polls, in place of a topic | It costs Flink nothing, and a restarted task can replay them |
| Workers | Every intake, rule and mixed member | A chain scores and joins in one place, so it could not use the intake nodes' CPU otherwise |
| Matcher and stand-ins | Shunt's | The comparison is of scheduling |
| Checkpoints | None | A client repeats a lost screen sooner than a recovery would |
| Sweeps | Refused | The job stores nothing |

## First measurements

`screens-only` with its pauses, seed 7, 32 s after 10 s of warm-up, `cgroup` limits, on an idle machine with 32 cores. One run for each row, at the commit
"Test a client generated from the OpenAPI document" or shortly after it.

| System | Scans/s | Missed | p50, p99 in ms | CPU of all nodes, in cores | Violations |
| --- | --- | --- | --- | --- | --- |
| Flink, `default` | 12,800 | 35% | 77, 296 | 7.9 | 546; those printed are P3 |
| Flink, `rebalanced` | 12,800 | 30% | 181, 263 | 8.9 | 21; those printed are P4 |
| Flink, `chained` | 12,800 | 8.0% | 157, 203 | 8.9 | 183; likewise |
| The same, hedging after 20 ms instead of 50 | 12,800 | 10.5% | 161, 208 | 8.9 | 191; likewise |
| Flink, `chained` | 14,400 | 17% | 171, 216 | 8.9 | 247; likewise |
| Shunt, without reuse | 12,800 | 0 of 204,580 | 8, 59 | 9.1 | 0 |

**These runs do not show that Shunt beats Flink.** The tuned layouts were past their capacity, which was near 12,000 scans/s, and two things are unequal:

- The workload limits only the workers, to 8.8 cores in all. Flink's network threads run inside that limit. Shunt's coordinators, which used 1.06 cores, run outside it.
- The job has had no tuning of its CPU use. It spends about 140 µs for each scan outside the stand-ins, where the prototype spent about 70. It flushes each
  response alone, hands each screen between two threads twice, and inherits the compiler flags that were chosen for Shunt's nodes.

Below its capacity it is fast: at 1,000 scans/s on three workers, with `throttle` limits, `chained` had a p50 of 1.7 ms and a p99 of 3.6 ms (one run of 5 s).

## What failed

- The first client passed unresolved addresses to a bootstrap that has no resolver, and so never connected. The benchmark retried the first rule version, the retry
  was acknowledged at once as version 2, and every screen timed out with no error.
- Flink's `FutureCompletingBlockingQueue` allocates its whole capacity, so `Integer.MAX_VALUE` does not make it unbounded.
