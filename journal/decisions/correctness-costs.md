# What the fixes after 0.2.0 cost

`shunt bench --workload workloads/engine-overhead.json` ran alternately on 69ad1dd8 and 81d2a9ab, three times each, on one otherwise idle machine with 32 AMD EPYC cores.
No run had a miss or a violation.

| Figure | 69ad1dd8 | 81d2a9ab |
| --- | --- | --- |
| CPU seconds of all nodes | 53.4, 49.7, 49.2 | 57.2, 58.3, 52.5 |
| Of those, rule workers | 8.9, 8.5, 8.6 | 10.5, 10.6, 9.3 |
| Screens' p99, ms | 26.5, 26.4, 26.1 | 27.8, 27.0, 26.2 |
| Sweeps' p99, ms | 47.0, 37.4, 35.0 | 43.5, 41.6, 36.1 |
| Median acknowledgement of a rule change, ms | 36, 33, 36 | 46, 49, 36 |
| Duration of the whole command, s | 122, 103, 103 | 147, 136, 129 |

The machine's CPU time for the whole command doubled. The likely cause is the checker's larger matcher, which kept 26 cores busy in one sample; it was not profiled.

The same comparison with d27eac0c met a busy hypervisor, and is inconclusive: the figures follow the stolen CPU time. No run had a violation, and four reported that they had measured the load generator.

| Figure | 69ad1dd8 | d27eac0c |
| --- | --- | --- |
| Stolen CPU seconds | 248, 79, 157 | 219, 100, 0.2 |
| CPU seconds of all nodes | 91.9, 65.7, 79.8 | 95.4, 79.4, 57.9 |
| Missed screens, of 598,927 | 6,442, 0, 2 | 22, 0, 0 |
| Missed sweeps, of 628 | 4, 0, 0 | 0, 0, 0 |
| Screens' p99, ms | 208, 44, 89 | 108, 62, 28 |

With 5860b430, which has the code of release 0.3.0, under 1 CPU second was stolen in each run. No run had a miss or a violation.

| Figure | 69ad1dd8 | 5860b430 |
| --- | --- | --- |
| CPU seconds of all nodes | 59.7, 56.2, 59.7 | 66.7, 61.5, 61.7 |
| Screens' p99, ms | 27.8, 27.3, 27.7 | 28.9, 27.5, 28.1 |
| Sweeps' p99, ms | 39.7, 43.8, 39.7 | 52.6, 45.9, 42.5 |
| Median acknowledgement of a rule change, ms | 42, 43, 50 | 60, 49, 43 |
| Duration of the whole command, s | 125, 107, 113 | 161, 146, 142 |

`rack-stampede` ran in the same way on 69ad1dd8 and 4ab32eee, with all 99 nodes on that one machine. No run had a violation, but the checker could require only 20 to 23% of the swept rows.

| Figure | 69ad1dd8 | 4ab32eee |
| --- | --- | --- |
| Missed screens, of 389,548 | 1, 1, 1 | 2, 2, 0 |
| Missed sweeps, of 6,008 | 0, 0, 1 | 0, 0, 3 |
| Screens' p99, ms | 87.4, 85.6, 82.3 | 86.9, 87.2, 85.4 |
| Sweeps' p99, ms | 227, 220, 226 | 227, 226, 225 |
| CPU seconds of all nodes | 1,939, 1,856, 1,909 | 1,933, 1,931, 1,929 |
| Of those, catalog replicas | 43, 37, 41 | 47, 48, 47 |
| Median acknowledgement of a rule change, ms | 70, 65, 67 | 66, 105, 77 |

It was repeated with 765562db, which lacks only two later fixes, for long screens and for a partitioned leader. No run had a violation, and the checker could require about 20% of the swept rows.

| Figure | 69ad1dd8 | 765562db |
| --- | --- | --- |
| Missed screens, of 389,548 | 0, 0, 2 | 0, 2, 1 |
| Missed sweeps, of 6,008 | 0, 1, 0 | 1, 0, 0 |
| Screens' p99, ms | 87.0, 86.3, 86.5 | 87.6, 86.0, 88.1 |
| Sweeps' p99, ms | 231, 223, 216 | 240, 220, 233 |
| CPU seconds of all nodes | 1,930, 1,900, 1,894 | 1,986, 1,908, 1,953 |
| Median acknowledgement of a rule change, ms | 87, 72, 73 | 102, 76, 79 |

Both workloads use stand-ins, so they omit the cost of [scorer processes](scorer-processes.md). `overload` and `near-capacity` were not measured.
Each fix's own file has its cost in availability and formats.

## Availability that 0.2.0 had

| Situation | Now | Why it is necessary |
| --- | --- | --- |
| Most nodes outside the catalog are down, and a token is revoked | The revocation applies, but ends in `OUTCOME_UNKNOWN` | After the loss of every catalog disk, only those nodes remember it. A recovery that hears most of them could otherwise [miss it](../bugs/unrecorded-changes.md) |
| They are down, and the catalog has one replica | Changes wait | Its disk would hold the only record of the change, so a rollback would go unnoticed |
| They are down, and that replica restarts | It serves only under the override | A current disk and an [old or truncated one](../bugs/single-replica-old-disk.md) look the same to their replica |

Three replicas avoid the last two. The changelog lists all three under its upgrade steps.
