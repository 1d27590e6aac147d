# The old engine under a real site's load

## Problem

The published miss rates came from two to four pooled clients and scorers that only burn CPU. This page records commit **104ecf8**, the "old" side of the
engine comparisons. It has the scheduler of d38593a, but also scorers on isolated threads and the new scan journal. It is therefore not the released build.

## Method

One run each, with seed 1401, 15 s of warm-up and the default client counts. *Real* is `shunt bench --cpu-limits cgroup` alone on a 32-vCPU AMD EPYC guest.
Most runs are shortened. In `hot-spots`, `overload` and `real-scorers`, the bursts and faults were moved forward to fit, and the last one's faults were cut to 10 to 14 s.

*Several hosts* is seed 9201 on 9 or 12 eight-core virtual machines with TLS, 30 s of warm-up and the real round trip. A `static` run of `real-scorers`
hung for 300 s, for an unknown reason, and the T4 runs after it were dropped. Those rows are *simulated*, which is [optimistic](simulator.md).

## Results

| # | Run | Engine | `belt` missed | Sweeps missed | Other figures | Main causes |
| --- | --- | --- | --- | --- | --- | --- |
| T1 | `fanout-tail`, 120 s | Several hosts | 0 of 179,814 | 0 of 8,384 | `sweep` p99 123 ms; work ratio 1.06 | |
| T2 | `rack-stampede`, 120 s | Real† | 62% of 391,157 | 95% of 5,934 | Misses throughout; one violation of P6 | Pin 32%, join queue 23%, rerun 18% |
| T2 | The same | Simulated | 1 | 13 | Work ratio 1.01 | 3 refusals; all in the slow rack or the ramp |
| T3 | 7,150 scans/s, 22 s | Real | 36% of 79,036 | 84% of 1,082 | Coordinators use 6.1 cores | Pin 28%, join queue 20%, rerun 19%, coordinator queue 19% |
| T3 | The same, 2 clients | Real | 0.32% | 14% | Coordinators use 2.9 cores | Refusal 25%, rerun 22%, join queue 21% |
| T4 | `rack-stampede`, 36 s, `static` | Real | 11% of 117,272 | 54% of 1,809 | | Rerun 35%, pin 14% |
| T4 | `hedge` | Real | 6.1% | 35% | Work ratio 1.08 | Rerun 46%, pin 14% |
| T4 | `hedge` at the 90th percentile | Real | 2.5% | 25% | Work ratio 1.06 | Rerun 40%, coordinator queue 16% |
| T4 | gRPC stack | Real | 1.4% | 27% | 28 violations of P4 | 227 refusals; nearly all in the slow rack |
| T4 | `hot-spots`, 26 s, `adaptive` | Real | 183 of 73,966 | 27 of 685 | Work ratio 1.09 | Rerun 51%, join queue 21% |
| T4 | `static` | Real | 116 | 427 | One `SCORER_FAILED`, with no scorer fault | Score 72%, stalled node 26% |
| T4 | `hedge` | Real | 31 | 419 | Work ratio 1.17 | Score 92% |
| T4 | gRPC stack | Real | 115 | 531 | 20 violations of P4 | Timeouts, not traced |
| T4 | `real-scorers`, 42 s: `adaptive`, `static`, `hedge` | Simulated | 1, 198, 0 | 0, 190, 0 | | |
| T4 | `rack-stampede-hard`: `adaptive`, `greedy` | Simulated | 1, 2 | 230, 242 of 1,201 | The floor is 37 | 204 and 188 refusals |
| T5 | `version-skew` | Several hosts | 0 of 225,055 | 2 of 2,680 | | Join queue, stalled node |
| T5 | `version-skew` | Simulated | 0 of 225,667 | 0 of 2,709 | Changes take 1.2 to 6.5 s | |
| T5 | Without `rule_delay`, 55 s | Simulated | 0 | 0 | 23 of 27 changes in 250 ms, the slowest in 603 ms; imports in 1.1 s | |
| T6 | `overload`, in its burst | Real | 7.4% of 179,606 | 93% of 994 | 54% of the join capacity; 4 screens and 2 sweeps missed in `recovered`; all errors prompt | Rerun 43%, join queue 23%, pin 12% |
| T7 | `crash-recovery` | Several hosts | 10,130 of 262,428 | 147 of 3,198 | Includes the planned loss of the catalog majority | Pin 79%, rerun 20% |
| T12 | `real-scorers`, 42 s | Real† | 5.1% of 105,511 | 24% of 2,095 | 13 of 17 queries with a poison row got `SCORER_FAILED`, and 4 a timeout | Rerun 29%, join queue 26%, stalled node 16% |
| T13 | `fanout-tail`, `gateway` | Several hosts | 0 of 179,814 | 0 of 8,384 | `sweep` p99 220 ms | |
| T13 | `fanout-tail`, `http` | Several hosts | 2 | 0 | `sweep` p99 141 ms | Stalled node |
| T13 | `rack-stampede`, `gateway` | Several hosts | 50 of 389,308 | 718 of 5,948 | | Score 30%, refusal 29%, join queue 26% |
| T13 | `rack-stampede`, `http` | Several hosts | 904 | 4,358 | Send lag of 13 ms at p99.9 | Refusal 35%, untraced 17%, score 15%, join queue 14% |

† The hypervisor took 3.9 cores during T2, whose send lag reached 4.5 s, so that run also measured the host. It took 0.7 during T12.

- With 320 clients every policy of Shunt was already missing when the warm-up ended, before any timed fault. The gRPC stack, which warms up for 15 s more, was not.
  A longer warm-up was not tried.
- With two clients, T3 misses 14% of its sweeps, where d38593a is documented with 2.7%. The two commits were not run side by side.
- `simulate near-capacity --count 200` misses 1,049 of 131,723 sweeps and 6,259 of 4,787,092 screens, 6,131 of the latter in one seed.

## The baselines

All policies now shed. These are the missed queries in simulated runs of 22 to 42 s, with seed 77.

| `overload` | `static` | `hedge` | `greedy` | `adaptive` |
| --- | --- | --- | --- | --- |
| Without shedding | 5,964 | 4,849 | 12,975 | 42,306 |
| With it | 750 | 535 | 1,517 | 545 |

| `hedge`: percentile, budget | `rack-stampede` | `overload` | `hot-spots` | `real-scorers` | Total |
| --- | --- | --- | --- | --- | --- |
| 75, 0.2 | 124 | 630 | 276 | 14 | 1,044 |
| 75, 0.4 | 91 | 547 | 302 | 14 | 954 |
| 85, 0.2 | 79 | 555 | 297 | 15 | 946 |
| 90, 0.2 | 66 | 535 | 333 | 14 | 948 |
| 90, 0.4 | 66 | 554 | 333 | 14 | 967 |
| 95, 0.2 | 92 | 569 | 332 | 15 | 1,008 |

The simulator cannot separate 75 from 90. An [earlier real run](scheduler.md#the-hedges-percentile-on-real-processes) favored 75, so the defaults became 75 and 0.4.
The real pair in the table above then favored 90. A comparison with `hedge` should run both and take the better.

At equal rates on `hot-spots`, Shunt's nodes used 3,387 µs for each scan and its clients 160 µs. The gRPC stack used 3,407 and 166 µs. About 2,000 µs of each
are stand-in cost, and the clients' figure includes generating the load and recording it.
