# The baseline of `peak-cell`

Release 0.3.0 (e7f0652a) on one machine of 32 cores, with `cgroup` limits and no reuse of results. No run had a violation.

| Scans/s | Seed | Screens missed | Sweeps missed | `belt` p50 / p99, ms | Stolen CPU, s |
| --- | --- | --- | --- | --- | --- |
| 16,000 | 2 | 3.44% | 73.9% | 61 / 239 | 0.6 |
| 16,000 | 3 | 4.01% | 75.0% | 65 / 245 | 6.5 |
| 4,000 | 1 | 0 of 187,920 | 0 of 10,100 | 23 / 56 | 0.6 |
| 16,000 (void) | 1 | 42.8% | 91.6% | 172 / 294 | 729 |
| 6,600 (void) | 1 | 7.53% | 55.4% | 86 / 264 | 747 |

In the void runs, the hypervisor took over 7 cores and the load generator lagged. At 16,000 scans/s, an ideal queue misses 55 to 56% of the sweeps.

`coordinator-loss`, seed 1, missed 132 of 239,245 screens and 7 of 2,974 sweeps, all in its window `half_lost`.
