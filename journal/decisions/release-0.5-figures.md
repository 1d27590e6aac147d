# The figures of release 0.5.0

Every run behind the performance page of 0.5.0, on an idle virtual machine with 32 AMD EPYC cores and `cgroup` limits. No checked run of Shunt had a violation.
Commits are named by subject. *Steal* is CPU seconds that the hypervisor took in the measured span, and *engine* is microseconds for each scan.

## Runs before the last changes

| Commit | Workload and options | Screens missed | Sweeps missed | Screen p50, p99 in ms | Steal | Other figures |
| --- | --- | --- | --- | --- | --- | --- |
| "Run the traced screen on a coordinator that exports spans" | `peak-cell`, seed 501 | 57% | 91% | 190, 297 | 1,389 | Void |
| The same | `peak-cell` at 6,600 without reuse, 66 s | 1,554 of 198,451 | 900 of 6,668 | 63, 187 | 18 | Engine 883; 726 sweeps refused; the nodes used 24 cores |
| The same | `version-skew` without `rule_delay`, 32 s | 0 of 80,229 | 0 of 952 | 19, 62 | 0.2 | 20,000 rules in 2,457 and 1,476 ms |
| The same | `overload` without reuse, in the burst | 329 of 180,270 | 813 of 1,013 | 53, 138 | 0.2 | 26,978 rows a second, of 36,000 |
| The same | `screens-only`, 25 s | 0 of 160,314 | | 7.3, 45 | 0.1 | Engine 205 |
| The same | `zone-loss`, 65 s: pause at 5 s, kill at 24 s, return at 40 s | 0 of 260,197 | 0 of 6,548 | 23, 66 | 0.4 | 0.021% unconfirmed |
| "Record the simulated repair of a zone" | `peak-cell`, seed 501 | 0 of 752,321 | 0 of 10,069 | 21, 46 | 3.4 | Engine 412 |
| The same | `cold-sweeps`, 30 s, lags of 2 to 20 s, a cache of 0.5 MiB | 0 of 75,329 | 0 of 2,951 | 33, 72 | 0.2 | 545 CPU seconds; 4% of scores and 22% of verdicts hit |
| The same | That without reuse | 1,149 | 160 | 41, 207 | 30 | Void; 647 CPU seconds |
| "Send the fields of partial pins only while an epoch spreads" | `zone-loss`, seed 211, 85 s; the zone returns empty at 35 s | 225 of 340,552 | 6 of 8,354 | 22, 65 | 0.9 | All in second 60; 0.13% unconfirmed |
| "Describe the columns of tables and the history benchmark" | `fleet-restart`, seed 402 | 2.9% from 20 s, none from 60 s | 9.4%; none | | 305 | Void |
| The same | `crash-recovery` without reuse, seed 403 | 8,469 of 262,897 | 106 of 3,263 | 23, 252 | 0.9 | All without a catalog majority; 0.20% unconfirmed |
| The same | `shunt bench history --cgroups` | 0 of 38,500 | | | | [Below](#history) |
| An unmerged build with the new scorer scheduling | `two-scorers`, seed 602, without heavy rows | 401 of 36,128 | 69 of 3,116 | 18, 198 | 1 | 400 screens within 3 s of the step |
| An unmerged build with the cheaper load generator | `engine-overhead` at 160,000, 12 s | None | | 29, 72 | 0.1 | Engine 38 |
| An earlier such build | `two-scorers` | 516 of 36,045 | 200 of 3,040 | 28, 209 | 1 | Before it: 5,636 and 1,388 |
| "Summarize every target at the top of the performance page" | `upgrade` from 0.4.0, seed 401, 640 s | 3,302 of 2,707,209 queries | | | | No report: a timeout of 880 s ended the check |
| The same | `overload` without reuse, seed 511, in the burst | 1,647 of 179,327 | 755 of 1,007 | 44, 172 | 0.2 | 1,644 in the burst's first second; 28,972 rows a second |

## Final runs

These have 20 s of warm-up. Each run's check overlapped the start of the next one's nodes.

| Commit | Workload and options | Screens missed | Sweeps missed | Screen p50, p99 in ms | Steal | Other figures |
| --- | --- | --- | --- | --- | --- | --- |
| "Record the fleet's run with partial pins" | `peak-cell`, seed 701 | 1,221 of 753,406 | 46 of 10,030 | 21, 68 | 18 | All in second 0; engine 402 |
| The same | Seed 702 | 0 of 751,623 | 0 of 9,934 | 21, 46 | 0.9 | Engine 376 |
| The same | Seed 703 | 4 of 751,971 | 0 of 10,026 | 21, 54 | 0.7 | At the change of 10,000 rules; engine 380 |
| The same | At 6,600 without reuse, seed 704, 45 s | | At least 318 of 4,574 | | 2.4 | The rest of the output was lost; engine 852 |
| The same | At 6,000 | 7,194 of 117,062 | 1,791 of 4,574 | 98, 246 | 163 | Void |
| The same | At 5,000 | 7,588 of 97,304 | 1,358 of 4,574 | 95, 260 | 189 | Void |
| "Record the repeat of the history benchmark" | `peak-cell` at 6,600 without reuse, seed 704, 45 s | 246 of 129,009 | 422 of 4,574 | 60, 158 | 0.9 | 358 sweeps refused; engine 861 |
| The same | At 5,800 | 7 of 113,036 | 36 of 4,574 | 45, 113 | 0.5 | Engine 888 |
| The same | The gRPC stack at 5,000, without `rule_delay` | 1,697 of 97,304 | 758 of 4,574 | 48, 216 | 0.3 | 1,512 screens at the change of 10,000 rules; 28 violations |
| The same | `screens-only`, seed 705, 25 s | 0 of 160,453 | | 7.2, 43 | 0.1 | Engine 196 |
| The same | Flink on that | 0 of 160,453 | | 28, 91 | 0.1 | Engine 76; 135 violations |
| The same | `rack-stampede` without reuse, seed 706, 30 s | 1 of 97,483 | 0 of 1,463 | 32, 95 | 0.2 | Engine 766 |
| 452eea1 | That | 103 of 97,483 | 186 of 1,463 | 41, 146 | 0.6 | Engine 1,924 |
| "Record the repeat of the history benchmark" | `upgrade` from 0.4.0, seed 401, 170 s | 900 of 679,731 | 48 of 16,976 | 23, 69 | 3.4 | All in seconds 161 and 162; 651 waited for a pin |
| The same | `fleet-restart`, seed 402, 45 s | Most until 12 s after the start; 254 from 20 s | 60 from 20 s | | 16 | Void: the load generator lagged 23 ms |

## Runs without a report

The script did not wait for the check of these four runs. Only their progress lines remain, whose counts include the warm-up.

| Run | Failed queries |
| --- | --- |
| `peak-cell` at 5,000 without reuse, seed 704 | 374 of 154,023, one of them in the last 10 s |
| The same with `--policy hedge` | 498 of 154,022, 90 of them in the last 10 s |
| `rack-stampede` as above, on 0.3.0 | 3,223 of 164,718, none in the last 10 s |
| `engine-overhead` at 160,000 | 122,176 in the warm-up, and none in the next 10 s, on 5.5 to 5.8 cores |

Not run: the other comparisons with 0.3.0, `rack-stampede` over plain HTTP, `cold-sweeps` with the default cache, the `static` policy, and the peers' highest rates.

## Against 0.3.0

e7f0652a and 1f5198b2 alternated on their own `rack-stampede` files, with `cgroup` limits, 20 s of warm-up, 25 s of load, the random faults, and the slow rack from 5 to 20 s. 1f5198b2 had `--reuse off`. No run had a violation.

| Seed | Commit | Screens missed | Sweeps missed | Sweep p50, p99, ms | Engine µs for each scan | Stolen CPU s |
| --- | --- | --- | --- | --- | --- | --- |
| 801 | e7f0652a, void | 4,894 of 81,677 | 198 of 1,265 | 121, 489 | 1,043 | 73 |
| 801 | 1f5198b2 | 3 | 2 | 124, 380 | 847 | 7.1 |
| 802 | e7f0652a | 1 of 81,778 | 0 of 1,220 | 88, 207 | 764 | 0.2 |
| 802 | 1f5198b2 | 3 | 0 | 122, 328 | 780 | 0.1 |

One valid pair does not show that there is no regression. The newer commit's sweeps read about a tenth more rows.

## Against the targets

These sections were in the manual of 0.5.0. Bold figures miss their target.

### Capacity

`peak-cell` is a tenth of `larkspur-peak`: 85 processes under random pauses, a slow rack, a change of 10,000 rules and crashes.
[Reuse](../../docs/reuse.md) lets a row's scores and verdict serve several queries. Without it, each query pays for each of its rows.

| Workload | Scans/s | Reuse | Limit in scans/s | Screens missed | Sweeps missed | Screen p50, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `peak-cell`, three seeds pooled | 16,000 | 78% hit | 18,100 with a cold cache | **0.054%** of 2,257,000 | **0.15%** of 29,990 | 21, 46 to 68 ms |
| The worst of them | | | | **0.16%** | **0.46%** | 21, 68 ms |
| The other two | | | | 4 of 1,503,594 | 0 of 19,960 | 21, 46 to 54 ms |
| `peak-cell`, its first 45 s | 6,600 | Off | 7,200 to 7,600 for an ideal queue | **0.19%** of 129,009 | **9.2%** of 4,574 | 60, 158 ms |
| The same | 5,800 | Off | The same | **0.0062%** of 113,036 | **0.79%** of 4,574 | 45, 113 ms |
| `cold-sweeps`, 30 s, a cache of 0.5 MiB | 5,000 | 22% hit | | 0 of 75,329 | 0 of 2,951 | 33, 72 ms |

All misses of the worst seed fell in its first second. The hypervisor took 18 CPU seconds from that run and under 1 from the others, but the report does not say when.
At 6,600 without reuse, the nodes use about 24 of the machine's 32 cores, and most missed sweeps are refusals.

### Overload

| Workload, without reuse | Target | Result |
| --- | --- | --- |
| `overload`: three times the load for 20 s | 0.01% of screens miss; 92% of the join capacity is used; 99% of errors are prompt | **0.92%,** all but 3 in the first second; **80%;** 100% |
| `coordinator-loss`, shortened | The standard rates from 1 s after a loss | 1 of 87,862 screens, in the first second of a loss; 0 of 1,086 sweeps |

Admission was changed after the `overload` run. `rack-stampede` over plain HTTP has no current figure.

In the [simulator](../../docs/testing.md), with `--costs high`, reuse, 10 s and a `lag_ms` of 200, `coordinators-half-dead-quiet`, `shard-workers-slow`, `sweep-rate-500` and `fleet-1600` missed none of 1,000,696 screens and 7,890 sweeps.

### Rule changes

`version-skew` ran for 32 s without `rule_delay`, and with a slow rack. None of 80,229 screens and 952 sweeps missed.

| Change | Target | Time to acknowledge |
| --- | --- | --- |
| 20 rules, also directly after an import | 400 ms | Median 107 ms; all under 330 ms |
| 20,000 rules, and their revert | 2 s | **2.5 s** and 1.5 s |

### Failures

| Workload | Target | Screens missed | Sweeps missed | Unconfirmed stores |
| --- | --- | --- | --- | --- |
| `zone-loss`, shortened; the zone returns with its disks | 0.01% and 0.1% in the first minute, then the standard rates; 0.05% unconfirmed | 0 of 260,197 | 0 of 6,548 | 0.02% |
| The same; the zone returns empty | The same | **0.066%,** all in one second of the return | **0.072%** | **0.13%** |
| `node-loss`, shortened | The standard rates | 0 of 99,476 | 0 of 5,481 | |
| `fleet-restart` for 45 s, a void run | 99% from 20 s after the start | Most until 12 s, and then bursts; 0.6% from 20 s | 60 from 20 s | |
| `crash-recovery` without reuse | No more than 0.3.0, which was not run beside it | 3.2%, all without a catalog majority | 3.2%, likewise | 0.20% |

`simulated/fleet-3200-changes` has 3,205 nodes, a drain, a dead rack and an import of 200,000 rules. At a tenth of its scans for 8 s, it missed none of 63,910 screens and 809 sweeps. The import was not timed.

A replica of 35 million scans is rebuilt in 25 to 27 s, or in **45 to 47 s** if the intake nodes have half a core. The target is 30 s. Its newest minute is copied within 1 s, and no query missed meanwhile.
That was measured with 11 processes on five cores of a shared machine, under 200 screens and 40 sweeps a second.

### Scorers

`two-scorers` runs on 32 cores with reuse. The others use `--reuse off`, on four cores of a shared machine unless stated. The journal has the methods for [costly scorers](costly-scorers.md) and [plans](physical-plan.md#measurements).

| Case | Result |
| --- | --- |
| `two-scorers`: scorers in child processes, of which one takes 5 ms and is needed by 0.1% and then all of the scans | **1.4% of the screens and 6.6% of the sweeps missed** |
| The same without heavy rows | **1.1% and 2.2%.** From 3 s after the step, 1 screen missed. The reaction to a step has been shortened since |
| `on-demand`: that scorer on a small cluster, with three steps | No miss of 1,891 screens and 77 sweeps. CPU at most 9% above the better of `--policy score-first` and `join-first` in each phase; the target is 10% |
| `real-scorers` for 30 s on 32 cores, with its faults moved into that time | No miss in 225,423 screens and 4,622 sweeps without a poison row. 0.3.0 had none in its two valid runs, with a sweep p50 of 93 ms against 120, and 7% less CPU time for 7% fewer rows |
| An empty scorer in a child process; one run | Workers use 5.4 µs for each row, reading and joining included, of which the process adds 1.0 |
| A scorer that waits 30 ms, on three workers of one core; one run each | No miss at 5,000 scans/s. At twice its capacity of 6,400, it serves 96% of that, and the rest get 429 |

### Upgrades

The target is the standard rates during an upgrade, a rollback and a second upgrade, and 20 minutes for 805 nodes.
One [run](../../docs/benchmarking.md#upgrades) of `upgrade.json` with `cluster.racks=5` took 85 nodes from 0.4.0 to 0.5.0, back and forward again, in 215, 210 and 192 s.
**0.12% of its 2,707,209 queries failed,** warm-up included. A timeout ended it before its report, so its answers were not checked, and the failures are not known by phase.
A second run covered the first 170 s of the upgrade, and was checked. **It missed 900 of 679,731 screens and 48 of 16,976 sweeps,** all within two seconds, whose cause is not known.

805 nodes need 20 batches, which at 41 s each take 14 minutes. That figure is computed, and a starting node had no CPU limit in the run.

### History

`shunt bench history --cgroups` fills one replica group with 100 million scans and their verdicts, which is three days at 400 a second. It sends 400 screens a second throughout.

| Measurement | Target | Result |
| --- | --- | --- |
| Parcel lookup | 100 ms | **p50 108 ms, p99 186 ms;** the first took 465 ms |
| Recall job of 20 rules, rows for each CPU second of the replicas | 3,000,000 | **2,450,000;** all rows in 39 s |
| The same with 20,000 rules, over 10 million rows | 3,000,000 | **950,000** |
| Restart of a replica, until it serves | 10 s | 3.7 s |
| `shunt decisions follow`, records a second | 200,000 | 251,000 as text; **97,000** to gzip files |
| Lag of the feed at p99 | 1 s | At most 0.65 s |
| Screens during all of these | The standard rate | 0 of 38,500 missed |

A replica holds 18 GB. Lookups and the gzip feed were optimized after this run. On three shared cores, that lowered a lookup's p50 from 106 to 73 ms, and its p99 from 194 to 186 ms.

### Peers

[Peers](../../docs/benchmarking.md#peers) run under the same load generator, faults and CPU limits. Each row is one run. Neither peer keeps P4: each returned verdicts of an older rule version than it should have.

**Shunt misses less than the gRPC stack under faults, at a higher load.** Both ran the first 45 s of `peak-cell` without reuse, the gRPC stack without `rule_delay`. Neither met the standard rates, so their highest rates are not known.

| System | Scans/s | Screens missed | Sweeps missed | Screen p50, p99 in ms | Engine µs for each scan |
| --- | --- | --- | --- | --- | --- |
| Shunt | 5,800 | 0.0062% | 0.79% | 45, 113 | 888 |
| gRPC stack | 5,000 | 1.7% | 17% | 48, 216 | 1,873 |

**Flink screens more on the same CPU.** It stores no scans or verdicts, and cannot run sweeps. The first two rows are 25 s of `screens-only` with its pauses, where Shunt's coordinators and catalog have no CPU limit.
In the others, each system had [4.2 cores in all](flink-baseline.md#with-the-same-cpu) on a shared machine, without faults.

| System | Scans/s | Screens missed | p50, p99 in ms | Engine µs for each scan |
| --- | --- | --- | --- | --- |
| Shunt | 12,800 | 0 of 160,453 | 7.2, 43 | 196 |
| Flink | 12,800 | 0 of 160,453 | 28, 91 | 76 |
| Shunt on 4.2 cores | 4,400 | 0 | 17, 116 | 254 |
| The same, divided differently | 5,200 | 1.6% | 35, 233 | 188 |
| Flink on 4.2 cores | 6,400 | 0 | 24, 87 | 59 |
| The same | 7,100 | 7.8% | 155, 212 | |

The baseline policies have no current figure.

### The first working version

0.5.0 and the first working version ran `rack-stampede` for 30 s with a slow and a flapping rack, without reuse, and each with its own default number of clients.

| Version | Screens missed, of 97,483 | Sweeps missed, of 1,463 | Screen p99 | Engine µs for each scan |
| --- | --- | --- | --- | --- |
| 0.5.0 | 1 | 0 | 95 ms | 766 |
| The first working version, commit 452eea1 | 103 | 186 | 146 ms | 1,924 |

### Sizing

These figures are from an earlier commit on the fleet at 160,000 scans/s, where a scan comes with 3.75 swept rows. A row costs 150 µs to score and 500 µs to join.

| Role | Cores in use | Cores provided | Peak resident memory of a node |
| --- | --- | --- | --- |
| Intake | 48 | 200 | 325 MiB |
| Rule and mixed | 103 | 200 | 286 MiB |
| Coordinator | 18 | 50 | 471 MiB |
| Catalog, five replicas | 1.3 | 5 | 293 MiB |
