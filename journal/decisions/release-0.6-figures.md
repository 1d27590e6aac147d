# The figures of release 0.6.0

Every run on one machine behind [performance.md](../../docs/performance.md). The fleet's runs and `coordinators-killed` are of commit 1657b10e, and `stalling-machines` also of 25306b88. Those have [their own entry](time-on-the-fleet-0.6.md).
The machines had 32 AMD EPYC cores, and the runs `--cpu-limits cgroup --audit-rows 1000`. No run with a report had a violation.
*Steal* is CPU seconds that the hypervisor took in the measured span, and *engine* is microseconds for each scan. 7d375069 is 0.5.0.

## 567123f1 beside 0.5.0

One run at a time, in this order, on an idle machine. `rack-stampede` and `peak-cell` had `warmup_s=20`, and the former `duration_s=110`. Seeds 931 to 933 are those that had shown [the regression](../bugs/slower-near-cpu-limits.md).

| Workload, seed | Commit | Screens missed | Sweeps missed | Screens' p50, p99 | Sweeps' p50, p99 | Engine | Rule workers' engine, CPU s | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `screens-only`, 933 | 7d375069 | 0 of 384,287 | | 10.2, 43 | | 208 | 29.5 | 1.2 |
| | 567123f1 | 0 | | 10.2, **48** | | 214 | 32.5 | 0.8 |
| `crash-recovery`, 941 | 567123f1 | 7,839 of 263,375 | 100 of 3,246 | 6.2, 250 | 7.8, 452 | 2,537 | 169 | 2.7 |
| `rack-stampede --reuse off`, 931 | 7d375069 | 12 of 358,006 | 18 of 5,560 | 32.3, 87 | 100, 345 | 787 | 73.7 | 1.2 |
| | 567123f1 | 8 | 11 | 32.5, **94** | 98, 329 | 778 | 82.0 | 0.4 |
| `peak-cell`, 942 | 567123f1 | 0 of 754,324 | 0 of 10,014 | 18.2, 41 | 27, 108 | 397 | 140 | 0.6 |
| | 7d375069 | 0 | 0 | 20.8, 47 | 31, 107 | 383 | 101 | 1.0 |
| `screens-only`, 932 | 567123f1 | 0 of 383,636 | | 7.1, **52** | | 209 | 30.4 | 0.2 |
| | 7d375069 | 0 | | 7.1, 48 | | 199 | 25.9 | 0.2 |

- Under `peak-cell`'s `rule_delay`, the median and the slowest rule change took 1.9 and 4.0 s, against 1.5 and 3.1 s.
- 0.6.0 scores more on its join workers: in `peak-cell`, 269,047 tasks did both stages, against 74,393. Its intake nodes took 264 CPU seconds instead of 432, and its join workers 1,187 instead of 990.
- The manual's resident memory is of 567123f1 with three rule workers at 3,000 scans/s, on a shared machine.
- These are fewer than three pairs of each workload. `zone-loss`, `node-loss`, `hot-spots` and `real-scorers` were not run: the void runs below had taken over half of the machine time.

## Void runs

The hypervisor took up to half of an earlier machine, which also ran two clusters of `screens-only` at once. *Unfixed* is 663a8686, *matcher* adds the fewer candidates, and *both* adds the compiler's directives.
The first two columns ran together, and so did the last two.

| `screens-only`: screens missed of about 384,000; steal | 7d375069 | Matcher | Unfixed | Both |
| --- | --- | --- | --- | --- |
| Seed 933 | 178,727; 879 | 151,353; 794 | 177,535; 844 | 155,253; 836 |
| Seed 932 | 138,951; 796 | 141,388; 781 | 154,080; 803 | 154,840; 802 |
| Seed 931 | 0; 203 | 717; 197 | 2,257; 161 | 18; 159 |

`rack-stampede --reuse off` with seed 932 missed 54,476 screens and 5,412 sweeps on 7d375069, with 847 s stolen, and 939 and 287 with both fixes, with 102 s stolen. A timeout ended both runs of seed 933 before their reports.
