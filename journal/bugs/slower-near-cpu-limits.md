# 0.6.0 misses more than 0.5.0 near the join workers' CPU limits

**The misses are fixed.** A p99 that is 4 to 7 ms longer remains.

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

## Causes

Profiles with `perf` and the compilers' logs showed two. They are of three rule workers with their real flags and quotas, on a shared machine.

**All workers ran C2 in the same seconds.** `CompilerDirectives` left C2 open after the warm-up for the classes that a recall runs, among them the slow path of HS codes. Matching version 6 sends 3.1% of the workload's rows there instead of 1.9%.
Each worker counts the same calls, so all reached C2's threshold together, and each spent about a second of its quota on `HsCodes`. 0.5.0 did so too, for 0.5 to 0.8 s. The simulator has no compiler.

**Ordinary scans had 2.9 candidate rules instead of 0.01.**

- Each side of a keyword such as `cables, adapters dox` matches as a whole description, but had the key of its words. Every description with `cables` selected about 32 rules.
- A name counts as truncated from 20 characters instead of 29, and was probed from each token. `Sefemin General Trading d.o.o.` selected every rule that starts with `General Trading Do`, and was then normalized.

In one profiled pair, the rule workers' engine took 68 µs for a row instead of 45, of which `io.shunt.rules` took 14 instead of 6.

## Fixes

- A whole description has its own key. Later tokens of a name are probed only if its first token can start a legal form or title. `JoinedForms` no longer has an empty array for each pair of letters. No verdict changes.
- A join worker's warm-up gives C2 all of `io.shunt.rules`, so no new class can be forgotten, and has longer names and dotted HS codes. Afterwards C2 is open only for its own methods and the fuzzy and lattice searches.

| Each step by itself | Unfixed | Fewer candidates | And the directives | 0.5.0 |
| --- | --- | --- | --- | --- |
| Candidates for a row | 2.9 | 0.04 | | 0.01 |
| µs for a row with warm caches, three runs on a busy machine | 1.8 to 2.3 | 1.4 to 1.8, with later widenings | | 0.6 to 0.9 |
| C2's ms on a worker, in 60 s of traffic | 1,097 to 1,436 | | 83 to 178 | |
| C2's seconds in a worker's warm-up | 8.1 to 8.8 | | 9.0 to 11.0 | |
| `screens-only`, seed 931, with 160 to 200 s stolen: screens missed | 2,257 | 717 | 18 | 0 |
| Its p99 in ms | 180 | 149 | 100 | 52 |
| Its rule workers' engine, CPU s | 38.1 | 35.5 | 34.5 | 30.9 |

In that run, nearly all misses without the directives fell 19 to 23 s after the load began, and none with them. On an idle machine, seeds 932 and 933 now miss no screen, and `rack-stampede` misses fewer than 0.5.0: see [the release's figures](../decisions/release-0.6-figures.md).

**Tests.** `RuleIndexTest.selectsASeparatedKeywordOnlyForItsWholeDescription` and `selectsALongNameFromALaterTokenOnlyAfterAnAffix`, and `CompilerDirectivesTest.compilesAnyClassOfAJoinWorkersMatcherInTheWarmUpAndNoRarePathAfterIt`.

**Cost.** A join worker's full warm-up compiles for about 2 s longer. Matcher code that the warm-up runs rarely stays with C1 on such a worker with at most one core; scans that all need it were not timed.

**Left.** The rule workers' engine takes 4 to 6 µs more for a row than 0.5.0's, which is 1% of their quotas. Accented names that end in `S.A.`, 1.3% of the rows, are still normalized for their possible initials.
A catalog with fuzzy rules still has its search compiled during traffic.

The sections below precede these fixes.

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

## Earlier leads

The second was part of the cause. The others were not pursued.

- **0.6.0 scores more on join workers at a middle load.** In that simulation it fused scoring and joining in 1,956 to 3,234 tasks, against 296 to 894. The trial's threshold of 70% hardly changed that, and one of 50% undid it.
  On real processes, with two rule workers, 2,200 scans/s and a full machine, the rule workers' stand-ins took 31.1 s instead of 27.4, and their engine 75 µs for each scan instead of 49. That is one profiled pair, whose p99 was no worse.
  It may explain `rack-stampede`, whose joins take 63% of the quotas. The trial was not run there on real processes. It does not explain `screens-only`, where join workers do about a tenth of the scoring in both simulated releases.
- **Matching with cold caches.** In that pair's profile, `io.shunt.rules` took about 11 µs of each row, against [1 µs with warm caches](../decisions/message-cost.md). The new `JoinedForms` is 15% of that, and `CompilerDirectives` does not list it for C2. 0.5.0's share is unknown.
- **Hedges in an overload.** In one pair at half the size, on cores so full that both releases missed 44% of the screens, clients hedged 6,980 times instead of 690, and `rerun` caused 360 misses instead of 26. See [hedge admission](../decisions/hedge-admission.md).
- **Time slices** were not tested by themselves. Rule workers were throttled for 3 to 6% of the time in the four runs above.
