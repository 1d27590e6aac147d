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

## Tuning

These runs had four task managers with 2.8 cores, at 4,000 scans/s without faults, on five cores of a shared machine. Each is one run of 12 s.

| Change, cumulative | Engine µs for each scan | Missed |
| --- | --- | --- |
| The client sends 2 ms of screens in one packet, and a task flushes only before another client's screen | 172, of which 40 in C2 and 35 in Pekko's timers and heartbeats | 10.7% |
| One hand-off for a packet's responses, C1 only, timer ticks of 100 ms, heartbeats every 2 s | 103 | 0 |
| Packets of 6 ms, at 4,500 scans/s | 73 | 8.5% |
| **Packets of 3 ms, and a hedge budget of 3% instead of 20%,** in 15 s with pauses of 2% | 97 | 1.0% |

**Wrong guess: that a write without a flush does not wake Netty's loop.** `ManualIoEventLoop` wakes for every task.

With the second row's settings, the full `screens-only` on an idle machine missed 1.6% at a median of 140 ms, and its work ratio was 1.16. A pause starts a backlog, every screen is then hedged,
and the copies keep the task managers full. The smaller budget is meant to end that, and was not run at full size.

## With the same CPU

Each system had 4.2 cores under `cgroup` limits, for 15 s of `screens-only` with seed 11, no faults and one rule change. Shunt had three rule workers of 0.75 cores, four intake nodes of 0.3, a coordinator of 0.6 and
a catalog replica of 0.15. Flink had four task managers of one core, and a job manager of 0.2. [The figures of 0.5.0](release-0.5-figures.md#peers) have the runs.

Flink's highest rate without a miss was between 6,400 and 7,100 scans/s, and Shunt's between 4,400 and 5,000. **Flink wins by about 1.4 times.** Any of its cores can run any stage, and it has no writes, pins or coordinator.
With no engine at all, Shunt's rule workers could join only 5,600 scans/s here.

Shunt's run at 5,000 also showed a defect: its intake nodes were idle while the rule workers scored. See [the bug](../bugs/idle-intake-nodes-under-overload.md).

## What failed

- The first client passed unresolved addresses to a bootstrap that has no resolver, and so never connected. The benchmark retried the first rule version, the retry
  was acknowledged at once as version 2, and every screen timed out with no error.
- Flink's `FutureCompletingBlockingQueue` allocates its whole capacity, so `Integer.MAX_VALUE` does not make it unbounded.

A later layout of the same 4.2 cores gave the workers more: four rule workers of 0.8 cores that also score, four intake nodes of 0.1, a coordinator of 0.45 and a catalog replica of 0.15. The engine then took 188 µs for each scan instead of 254.
At 5,200 scans/s it missed 1.6% of the screens, with the highest latencies in the first two seconds, while the host stole 0.3 cores. With 0.05 cores the catalog replica stalled the pins at a rule change.
**Flink still wins:** even with every quota full, that cost allows about 6,100 scans/s.
