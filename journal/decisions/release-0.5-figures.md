# The figures of release 0.5.0

Every run behind [performance.md](../../docs/performance.md), on an idle virtual machine with 32 AMD EPYC cores and `cgroup` limits. No checked run of Shunt had a violation.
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
| The same | `shunt bench history --cgroups` | 0 of 38,500 | | | | In the manual |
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
