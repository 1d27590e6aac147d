# 0.6.0 misses more than 0.5.0 near the join workers' CPU limits

**Open.** One added cost was removed. The main cause was not found.

## Symptom

The maintainers' comparison of releases found it: alternating runs on an idle machine with 32 cores, of `bin/shunt bench --workload workloads/W.json --cpu-limits cgroup`.

| Workload | 0.5.0 (7d375069) | 25306b88 |
| --- | --- | --- |
| `screens-only`, p99 in ms of seeds 931, 932 and an earlier pair | 38; 44; 27. Another run: 32 | 53; 116; 66 |
| Missed screens of seed 932 | 0 | 94: `join_queue` 49, `rerun` 45 |
| The nodes' CPU seconds, of which stand-ins took 392 | 549; 539 | 552; 551 |
| `rack-stampede --reuse off`, missed screens of 390,000 | 0; 4; 2 | 21; 8; 51 |
| Its missed sweeps | 33; 0 | 60; 1 |

The p50 of `screens-only` was equal. Its rule workers use 91% of their quotas, and 104% of the other seven's while one is paused. So a few microseconds for each row decide how fast a backlog grows.

## The simulator does not show it

| `screens-only`, p99 in ms, with no miss | 0.5.0 | 0.6.0 | Without the cube in the price | Without the early copy of a batch |
| --- | --- | --- | --- | --- |
| Seeds 931 to 933, 60 s | 39; 51; 40 | 43; 51; 31 | | |
| Seeds 1 to 4, 20 s | 26; 43; 72; 49 | 25; 42; 68; 73 | 27; 41; 75; 46 | 25; 42; 68; 71 |

It also lacks the 1,131 real misses of seed 933 below. Either it omits a cost, or its faults differ from the real runs', which was not checked. Its counts of hedges, join tasks and commits are about equal in both releases.

## Fixed: reading `/proc/stat`

For its [contention](../decisions/screens-first.md), every worker's event loop read `/proc/stat` and `/proc/self/status` four times a second, through streams and strings. Called alone every 20 ms on a busy machine with 32 cores, that took
0.92 to 1.19 ms of CPU time, of which the two files take 0.22. By arithmetic that is 3 s of a `screens-only` run, 0.5% of a rule worker's quota, and 1.6% of an intake node's in `rack-stampede`.

`ProcStat` now parses bytes, and reads the affinity with every hundredth sample, which takes **0.25 to 0.31 ms**. `ProcStatTest` checks the parser. No test checks its speed. The runs below do not resolve its effect on latency.

## What failed

The commit "Try 0.5.0's price and write interval near the join workers' CPU limits" has two changes, and "Remove the trial of 0.5.0's price and write interval" removes them. Both apply while rows take 70% of the join workers' quotas:

- A plan prices a pool by its utilization instead of the cube, so that more scoring goes to intake nodes.
- Writes are at least 80% of the join latency apart, [as in 0.5.0](../decisions/screen-window.md).

These are alternating runs of `screens-only` on another idle machine. The second commit also has the cheaper `ProcStat`. A third pair, with seed 931, exceeded the harness's timeout.

| Seed | Commit | Missed | p50, p99, ms | CPU s: intake, rule | Commits |
| --- | --- | --- | --- | --- | --- |
| 932 | 5e9068fb | 0 | 8.3, 84 | 133.5, 353.5 | 63,530 |
| | The trial | 0 | 8.8, 75 | 128.5, 353.4 | 61,536 |
| 933 | 5e9068fb | 1,131 | 7.8, 159 | 127.0, 348.4 | 65,517 |
| | The trial | 1,252 | 9.6, 164 | 127.4, 351.6 | 56,920 |

That is no gain, and the p50 is worse. 0.5.0 did not run on that machine, nor with seed 933.

A simulated `rack-stampede` of 7 s without reuse had a slow rack and then a paused one. In four seeds of 90,837 screens together, 0.5.0 missed 2, 0.6.0 missed 4, the trial 0, and its price from 50% of the quotas 3. Those differences are noise.

## Leads

- **0.6.0 scores more on join workers at a middle load.** In that simulation it fused scoring and joining in 1,956 to 3,234 tasks, against 296 to 894. The trial's threshold of 70% hardly changed that, and one of 50% undid it.
  On real processes, with two rule workers, 2,200 scans/s and a full machine, the rule workers' stand-ins took 31.1 s instead of 27.4, and their engine 75 µs for each scan instead of 49. That is one profiled pair, whose p99 was no worse.
  It may explain `rack-stampede`, whose joins take 63% of the quotas. The trial was not run there on real processes. It does not explain `screens-only`, where join workers do about a tenth of the scoring in both simulated releases.
- **Matching with cold caches.** In that pair's profile, `io.shunt.rules` took about 11 µs of each row, against [1 µs with warm caches](../decisions/message-cost.md). The new `JoinedForms` is 15% of that, and `CompilerDirectives` does not list it for C2. 0.5.0's share is unknown.
- **Hedges in an overload.** In one pair at half the size, on cores so full that both releases missed 44% of the screens, clients hedged 6,980 times instead of 690, and `rerun` caused 360 misses instead of 26. See [hedge admission](../decisions/hedge-admission.md).
- **Time slices** were not tested by themselves. Rule workers were throttled for 3 to 6% of the time in the four runs above.
