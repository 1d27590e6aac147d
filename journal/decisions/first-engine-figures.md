# The first engine's published figures

This was the performance page of release 0.1.0. Its targets and client counts are that release's.

The number that matters is the miss rate: the share of queries with no complete answer at the client by the deadline. `belt` is the
class of `screen` queries. [benchmarking.md](../../docs/benchmarking.md) describes the method. No run of Shunt on this page violated a promise.

**Several targets are missed;** the table marks each.

## Targets

The one-machine figures are from commit 25073ca, on a virtual machine with 32 AMD EPYC vCPUs. They pool seeds 1 to 3, or 1 to 5 for T2 and 1 to 11 for `hot-spots`.
The worst run is in parentheses.

```sh
bin/shunt bench --workload workloads/NAME.json --seed N --cpu-limits cgroup --set warmup_s=15 --report report.json
```

`greedy` alternated with seeds 1 to 3 of T4. The other policies ran once, with seed 1; a ‡ marks an earlier commit, bc606db for `rack-stampede` and 55cc22a otherwise. The `baseline` commit, 452eea1,
ran seeds 1 to 3 on another machine, and its cgroups have no burst or weights. A † marks a figure with a run on a contended host.

| # | Workload | Target | Result | Best other policy | `baseline` commit |
| --- | --- | --- | --- | --- | --- |
| T1 | `fanout-tail` | Misses 0.01% (`sweep`) and 0.001% (`belt`); `sweep` p99 100 ms; work ratio 1.05; unconfirmed 0.05% | None of 810,002 screens and 37,968 sweeps; p99 75 to 84 ms; 1.001; 0.023% at worst | `hedge`‡: no miss; p99 86 ms; 1.02 | 0.008% and 0.030% (0.091%); p99 139 to 170 ms |
| T2 | `rack-stampede` | Misses 0.01%; `belt` 0.02% in each window and 0.5% in its worst second; work ratio 1.10 | `belt` 0.0004% (0.0008%), 0.005% and 0.06%; 1.004. **Missed for sweeps:** 0.083% of 30,043 (0.41%), all in one seed | `greedy`: `belt` 0.0015% (0.0023%); `sweep` 0.20% (0.57%) | `belt` 0.30% (0.88%†); `sweep` 17% (35%†) |
| T3 | The same, 85% busy | As T2 | `belt` 0.003% (0.005%). **Missed for sweeps:** 2.7% of 3,319 (3.4%) | | |
| T4 | `rack-stampede` | A tenth of the best other policy's misses | **Missed:** 3, 0 and 27 queries | `greedy` 5, 11 and 38; `hedge`‡ 434; `static`‡ 4,603 | |
| T4 | `hot-spots` | The same, and misses 0.01% | None of 3,396,825 screens; 1 of 32,770 sweeps, 0.003% (0.033%). **Missed against `greedy`:** 0, 0 and 1 queries with seeds 1 to 3 | `greedy` 1, 0 and 0; `reroute-only` 185; `hedge`‡ 621; `static`‡ 1,515 | 2, 70 and 19,955† queries |
| T5 | `version-skew` | Misses 0.01%; changes acknowledged in 250 ms and imports in 2 s | 1 of 675,113 screens, and none of 8,114 sweeps. **Missed:** [26 of 27 changes](rule-index.md) (912 ms) and 2 of 3 imports (2.1 s) were in time | `hedge`‡: no miss | 14, 54 and 116,104† queries |
| T6 | `overload` | 90% of join capacity answered; `belt` misses 0.1%; then 0.01%; errors prompt | `belt` 0.051% (0.12%). No miss in `recovered`; every error prompt. **Missed:** 81% of join capacity (79%) | `hedge`‡: 50%; 1 screen | 41%; 21% (25%) |
| T7 | `crash-recovery` | `belt` misses 0.01% with at most one catalog replica down, and after recovery | None. Before the planned loss of the majority, only seed 2 missed: 721 screens and 8 sweeps, while two replicas were dead and a third was paused | `greedy`‡: none | 336 to 869 screens before that loss |
| T8 | `larkspur` | Misses 0.01% (`sweep`) and 0.001% (`belt`); `belt` p99 50 ms | `belt` 0.00002%. **Missed:** `sweep` 0.012% (0.022%), and a p99 of 53 to 59 ms; see [below](#larkspurs-fleet) | | |
| T9 | `engine-overhead` | 40 µs of CPU for each scan; twice the peer stack | 31 µs (32) at 160,000 scans/s, with no miss. **Missed:** about 1.4 times the peer | The peer stack: 43.6 to 45.7 µs at 130,000 scans/s, with no miss | 113 to 136 µs at 60,000 scans/s, with misses |
| T10 | Rule index | 1.5 µs for each scan; 10 times event-ruler | 0.70 µs; 9.8 times on parsed scans and 1.3 times from JSON; built in 24 ms; 1.5 times the time at 200,000 rules. See [rules.md](rule-index.md). Reached, except that the factor is within noise of 10 when parsed and missed from JSON | | |
| T11 | Growth | CPU per scan grows 20% at most from a tenth of `larkspur`; T8 at 1,000 machines | It falls by 2%. **Missed** at [1,000 machines](simulator.md#the-first-engine-at-1000-machines): `belt` 0.003% with a p99 of 120 ms, and none of 390 sweeps | | |

- **T2, T3 and T6 are limited by join CPU.** Under `cgroup` limits, packets and rows take about a tenth of it. One ideal queue with that cost and no other fault
  misses 0.015% of the sweeps during T2's slow rack, and 0.8% during T3's; see the [model](scheduler.md#the-floor-of-one-ideal-queue).
  Other load on the host changes that cost by up to 40%. In the simulator, where packets are outside the limit, T6 reaches 90%.
- T2's 25 missed sweeps fall in three seconds of seed 3's ramp, in the first of which 74 sweeps arrive instead of 50. With the arrivals of these five seeds, the ideal queue misses 2 sweeps, both in that second.
- `greedy` shares Shunt's triggers, cost model and rewrites, and misses almost as little at T4's loads. It misses more screens when the [surviving workers are saturated](stampede-control.md).
- Of T6's 276 missed screens, 273 fall in the first second of the burst, when coordinators and catalog replicas [wait for the host's processors](client-failover.md#avoiding-many-coordinators-at-once).
- T3 adds `--set scans.rate_per_s=7150 --set duration_s=22 --set 'faults[3].at_s=2' --set 'report_windows=[]'`, so one rack is slow for 20 of its 22 s.
- T9 ran for 11 s after 20 s of warm-up, without CPU limits. The [tuned peer](peer-stack.md#choice)'s figure is from commit 3231438 and another machine, where alternating runs gave a factor of 1.4.
  Neither rate is the exact limit: on a contended host, 180,000 scans/s missed 1.5%.
  A cold start at such a rate misses queries for about 10 s. The `baseline` figure is from another machine.
- Fragments took 0.65 to 1.19 times their predicted time, for each operator, with seed 1 of these workloads.

## Other workloads

These ran once each with seed 1 and the default `throttle` limits, on commit 3231438.

| Workload | What it adds | Missed |
| --- | --- | --- |
| `fail-fast` | Workers that reject at once or die, two coordinators | None of 43,005 queries |
| `two-sites` | Two racks with a round trip of 30 ms | None of 77,717 |
| `mixed-deadlines` | Four classes, only mixed workers | 3 of 72,200 screens with deadlines of 50 to 80 ms, and none of 1,513 other queries |

## Larkspur's fleet

`workloads/larkspur.json` runs 805 nodes, 40,000 scans/s and 100 sweeps/s of 200 stations, with pauses, slow racks and crashes. Commit e95ce1d ran
it on 150 virtual machines with four AMD EPYC vCPUs each, about half busy, and four more for the load, with TLS and `cgroup` limits. The real round
trip of about 3 ms replaced the injected one. Processor speed differed by up to a factor of 2 between machines, and the hypervisor took 3% of their time.

| | Target | Seeds 1 to 3 | Worst run |
| --- | --- | --- | --- |
| `belt` missed | 0.001% | 3 of 19.2 million, 0.00002% | 1 |
| `belt` p99 | 50 ms | **Missed:** 53 to 59 ms | 59 ms |
| `sweep` missed | 0.01% | **Missed:** 12 of 96,193, 0.012% | 7, 0.022% |
| Work ratio | 1.10 | 1.004 | 1.004 |
| Writes unconfirmed at the deadline | 0.05% | 0.012% | 0.015% |
| Slowest rule acknowledgement | 3 s | | 2.8 s |

```sh
bin/shunt bench prepare --workload workloads/larkspur.json --seed N --cpu-limits cgroup --set cluster.rtt_ms=null \
  --load-hosts 4 --clients 1 --clock-uncertainty-ms 100 --dir run --hosts ...
```

A screen takes about 23 ms and a sweep 140 ms, most of the latter in the join workers' queues. Eight of the 12 missed sweeps fell in the 30 s of the slow rack.
With several load machines, the checker orders the events of different clients only if they are 100 ms apart.

**The fleet fails at 60,000 scans/s, on join CPU.** Sweeps grow with the scan rate. Each row below is one run of 30 s, with the random faults but no
timed fault or rule change, and two clients on each load machine. Their send lag was 11 to 15 ms at the 99.9th percentile, which the reports warn of.

| Scans/s | Join cores in use, of 200 | `belt` missed | `belt` p99 | `sweep` missed, of 3,061 | `sweep` p50 |
| --- | --- | --- | --- | --- | --- |
| 50,000 | 146 | 1 of 749,193 | 72 ms | 1 | 173 ms |
| 55,000 | 157 | 3 of 824,831 | 77 ms | 0 | 188 ms |
| 60,000 | 171 | 13 of 899,878 | 89 ms | 7 | 217 ms |

One run of 290 s on 600 separate machines, on the earlier commit a939ce1, added a real rack partition of 25 s and six destroyed machines. It missed
0.00014% of screens and 0.22% of sweeps, with a `belt` p99 of 83 ms, and 0.062% of its writes were unconfirmed at the deadline.

A tenth of the fleet takes 5,221 µs of CPU for each scan, and the whole fleet 5,115 µs. About 3,200 µs of each are stand-in cost.

Coordinators with one core that start cold into this load fail about 20,000 queries, most in the first 5 s and all within 20 s, while the JIT compiler runs.

## Sizing

These figures are derived from the `larkspur` runs, where a scan comes with 3.75 swept rows. Rows are screened scans plus swept rows.

| Role | CPU time | Cores in use at 40,000 scans/s | Cores provided | Peak resident memory |
| --- | --- | --- | --- | --- |
| Intake | 1.1 ms for each scan, plus the score cost of each swept row | 67 | 200 | 191 MiB |
| Rule and mixed | 0.1 ms plus the join cost for each row, plus the score cost of each scan | 122 | 200 | 162 MiB |
| Coordinator | 0.35 ms for each scan | 14 | 50 | 275 MiB |
| Catalog, five replicas | Depends on the number of coordinators | 1.3 | 5 | 222 MiB |

- **Join:** provide 1.6 times the cores in use. Sweeps held at 78% of the limits and failed at 86%, and a slow rack needs the rest. A rule machine gives one core, and so does a mixed one.
- **Coordinators:** one core for each 800 scans/s, on the mixed machines. Beyond 80 coordinators, the [pace of pins](simulator.md#the-first-engine-at-1000-machines) adds latency.
- **Intake:** one machine for each station, which needs a sixth of a core at 100 scans/s.

| Scans/s | Join cost; score cost | Mixed machines, with a coordinator each | Rule machines |
| --- | --- | --- | --- |
| 10,000 | 500 µs; 150 µs | 13 | 35 |
| 40,000 | 500 µs; 150 µs (measured) | 50 | 150 |
| 40,000 | 100 µs; 150 µs | 50 | 21 |
| 60,000 | 500 µs; 150 µs | 75 | 213 |

All rows but the measured one are computed. Most of the engine's CPU is the cost of packets, so it falls for each scan as the rate at each node rises: see T9.
