# Real machines

All runs used Firecracker virtual machines (AMD EPYC, Linux, 4 GiB for each core) with TLS on. Their traffic passes through
a user-space tunnel on the machine's own cores, the round trip is 2 to 3 ms, and processor speed differs by up to a factor
of 2 between machines. An fsync takes under a millisecond.

## Partitions, lost machines and power loss

Commit 9458f44, one run, no CPU limits. 51 nodes in 12 racks on 12 two-core machines (`--placement racks`), plus a load
machine: 24 intake, 12 rule, 4 mixed, 6 coordinators and 5 catalog replicas. The load was 2,000 scans/s, 15 sweeps/s of which 5 look
back 5 to 60 s, and a rule change every 2 s. The faults came from outside the machines. A power loss drops unsynced writes.

| At, s | Fault | Outcome |
| --- | --- | --- |
| 5 | Two machines with a catalog replica each are cut off for 8 s | No miss |
| 19 | What one machine sends is dropped for 8 s | No miss |
| 32 | What two machines receive is dropped for 8 s | No miss |
| 45 | The machines are split six against six for 6 s; the clients reach both sides | 8 screens missed, in one second |
| 61 | A machine with two intake nodes, two workers, a coordinator and a catalog replica is destroyed. An empty one takes its address | No miss. Its nodes were ready at 141 s |
| 175 | Power loss on all 12 | Queries were answered again after 23 s, mostly JVM start and warm-up |
| 205 | Another such machine is destroyed | No miss |
| 215 | Power loss on the other 11. The replacement starts at 262 s | Every query failed until the replacement's catalog replica was up, at 293 s |

The checker found no violation in 206,262 results with 968,251 rows. The audit swept the whole run afterwards, 404,048 rows.
Before the first power loss, 8 of 175,524 screens and none of 2,625 sweeps missed.

The last row is the documented price of P2: four restarted replicas cannot tell that their disks are current, and the dead
one might have had the only copy of a change. They were ready 0.4 s after the empty fifth answered, with no operator step.

## `larkspur`: from 45% missed sweeps to under 1%

Every run had all 805 nodes, 40,000 scans/s and cgroup limits. `--set cluster.rtt_ms=null` dropped the injected round trip,
because the real one is longer. One eight-core machine sent the load. The short runs end before the timed faults, have seed 1,
and are single runs; no run had a violation.

| Run | Machines | Change, on top of the row above | Warm-up + span, s | `belt` missed | `belt` p99 | `sweep` missed | `sweep` p50 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 80 x 4 cores | 452eea1 | 30 + 40 | 86% | 634 ms | 70% | 410 ms |
| 2 | 160 x 4 | 2b98c7e; the load generator's heap is touched in advance | 25 + 30 | 0.105% | 150 ms | 45% | 337 ms |
| 3 | 160 x 4 | 7ef3024; subsets of 175 join workers instead of 48 | 20 + 25 | 0.221% | 164 ms | 65% | 353 ms |
| 4 | 160 x 4 | Slow start that decays; sweeps use links from half weight; flushes in batches | 50 + 25 | 0.136% | 153 ms | 37% | 274 ms |
| 5 | 160 x 4 | C2 on coordinators; 48 pieces for each sweep; a longer gather; no late retry of a sweep | 50 + 20 | 0 of 399,178 | 87 ms | 0.29% | 227 ms |

An earlier attempt at run 1 started no node, because each machine was given its neighbour's host index.

- **Run 1 had too few machines.** They were 88% busy, of which the tunnel took 0.9 core each, and a fifth of the queries failed.
  After 36 s the load generator collapsed too, with a send lag of 615 ms and over 2 cores of system time. The likely cause is
  the first touch of a growing ZGC heap; it never recurred with `-Xms6g -XX:SoftMaxHeapSize=4g -XX:+AlwaysPreTouch`.
  80 machines were not tried again after the fixes.
- **Run 2 was a feedback loop through the coordinators**, whose mean CPU use was only 0.47 core. A sweep was 184 reads and 200 to 500
  fragments, which stalled its coordinator for tens of milliseconds. Clients excluded a coordinator 140 times a second, each relapse
  doubled its slow start, and sweeps went only to the few links at full weight. Those saturated (a pin took 50 to 160 ms), as did
  the 48 workers of their subsets. Clients then resent the sweeps; the median missed attempt in run 3 had arrived with 75 ms left.
  This load generator also started 7 s late, within its warm-up.
- **Wrong guess: that the narrow subset was the cause.** A wider one evened out the workers (the busiest mixed worker fell from 0.84
  to 0.68 core), and made the misses worse by itself, because a sweep then had more peers to write to and to probe. It stays, and was
  not measured again by itself.
- **Wrong guess: that system calls dominate a coordinator.** Under C1, 82% of its time was in user space, with a flat profile.
  C2 takes about 0.6 core for the first 30 to 40 s of traffic, within the coordinator's quota, and 6% of the queries of a 60 s warm-up
  fail. **A fleet of one-core coordinators that starts cold into this load therefore misses for 40 s.** In run 5 the failures fell
  from 14,000 to 1 in 5 s as the compiler finished, so C2 is probably the largest of that row's four changes. They were not separated.
- Batched flushes delay the tail of a fan-out, and probes rose from 23,000 to 53,000 a second in run 4. They were 13,000 in run 5.

## `larkspur` unreduced, with one coordinator for a sweep

160 four-core machines, about half busy, with the hypervisor taking 2% of their time. Each seed ran once, and each on a later commit, so
a gain below is also a change of seed. All three had no violation, in about 7.6 million results with 65 to 67 million rows each.

| Seed | Commit | Change | `belt` missed, of 6.4 million | `belt` p99 | `sweep` missed, of 32,000 | `sweep` p50 | Work ratio | Unconfirmed | Slowest acknowledgement |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| | | **Target** | 0.001% | 50 ms | 0.01% | | 1.10 | 0.05% | 3 s |
| 1 | 5569e75 | As run 5 | 163, 0.0025% | 94 ms | 226, 0.70% | 226 ms | 1.016 | 0.010% | 2.2 s |
| 2 | 0b238eb | 112 pieces; rarer reports of a sweep's rows; early rerun after a rule change | 15, 0.0002% | 89 ms | 145, 0.46% | 192 ms | 1.020 | 0.013% | 2.9 s |
| 3 | f4b9a53 | Workers accept a task that its query's burst delayed | 3, 0.00005% | 80 ms | 80, 0.25% | 184 ms | 1.019 | 0.015% | 2.2 s |

Seeds 2 and 3 ran those commits before they were rebased, so without d109a58 (batches) and 0cd6d27 (suspended tasks).
During seed 3 the other 440 machines of the next section were starting.

**The sweep target is missed by a factor of 25 to 70, and the `belt` p99 by 1.6 to 1.9.** Causes of the missed sweeps, by what coincided with them:

| | Seed 1 (192 of 226 listed) | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| A rule change became active, so older sweeps were rerun | 70 | 12 | 16 |
| Some coordinator was paused; it need not have been the sweep's own | 49 | 50 | 19 |
| Neither, but the client resent it after a stall or a late reply | 56 | 78 | 44 |
| One attempt, which was too slow | 17 | 5 | 1 |

- Nearly every miss is a sweep that had to run twice, and two runs of 185 ms do not fit in 300 to 350 ms. Coordinator pauses alone hit
  about 0.3% of sweeps of this length (computed), so the target needs a sweep of about 110 ms.
- In sampled traces of seed 1, the pin took 5 to 15 ms, most reads had ended at 45 ms, and the rest was queueing for joins. Rule workers use
  61% of their half core and mixed workers 72% of their core. A sweep is planned on reports that are about 300 ms old, so its fragments collide
  with those of others, and it waits for the worst queue.
- Halving the pieces gained only 34 ms. The early rerun coincided with the fall from 70 to 12. Accepting delayed tasks cut cardinality
  replans from 95,000 to 27,000 and rejections from 131,000 to 82,000.
- 108 of seed 1's 163 `belt` misses fell in two seconds, at 29 and 282 s, on many coordinators at once. The cause was not found. The load
  machine's tunnel thread was 70 to 85% busy, and the six killed nodes had restarted at 270 s.
- Not tried: fresh queue lengths before a dispatch, workers that pull pieces, and C2 on workers. The rate was not raised, because the target
  already fails at 40,000 scans/s.

## 600 machines

Commit a939ce1, seed 1, one run of 290 s instead of 320 s, with `--placement machines` and cgroup limits: 400 intake machines of one core,
150 machines with two rule workers (40 of two cores and 110 of four), and 50 of four cores with a mixed worker and a coordinator.
On top of the workload's faults, the 31 machines with nodes of rack 7 were partitioned off from 146 to 171 s. From 216 s, six machines
were destroyed for good, a few seconds apart: three with an intake node, two with rule workers, and one with a mixed worker and a coordinator.

| `belt` missed | `belt` p99 | `sweep` missed | `sweep` p50 | Work ratio | Unconfirmed | Slowest acknowledgement | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 of 5,802,403, 0.00014% | 83 ms | 63 of 29,197, 0.22% | 179 ms | 1.009 | 0.062% | 2.5 s | 0 in 61.6 million rows |

The partition had 3 missed screens and 9 missed sweeps, and no screen missed after the machines were destroyed. Unconfirmed stores are above
the target of 0.05%; with a rack cut off or a replica dead, a pause of one more replica blocks a write. The work ratio and the 5,122 µs for each
scan lack the destroyed machines. This commit also batches queries, and nodes sent 235,000 packets a second.

## CPU per scan and growth

Commit 5569e75 and seed 1. The tenth has 40 intake, 30 rule, 5 mixed, 5 coordinators, the same 5 catalog replicas, 800 streams, 4,000 scans/s and
sweeps of 20 stations, on 16 of the same machines. A scan comes with 3.75 swept rows. The tunnels' CPU time is not included.

| µs for each scan | Intake | Rule | Mixed | Coordinator | Catalog | Total | Of which stand-ins |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A tenth | 1,906 | 2,243 | 856 | 414 | 147 | 5,567 | 3,228 |
| Full size | 2,036 | 2,271 | 898 | 429 | 41 | 5,674 | 3,276 |

Growth is 1.9% in all, and 2.5% without the stand-ins. Without the catalog, whose size is fixed, the engine's share grows by 7.5%.
The tenth missed none of 640,719 screens and 32,173 sweeps, with a `belt` p99 of 48 ms and a `sweep` p50 of 78 ms. So what grows is the burst of a sweep,
not the cost: at full size nodes send 310,000 packets a second, and each costs about 310 µs of engine CPU at both ends together.
Peak resident memory at full size was 171 MiB for an intake node, 163 for a worker, 205 for a catalog replica and 351 for a coordinator.

## Splitting a sweep, and joining ahead of the pin

**Problem.** On 55cc22a, 120 four-core machines at 58% missed 28 of 4,004 sweeps in 40 s, with a p50 of 217 ms and a `belt` p99 of 92 ms. 19 of those
sweeps had run twice. The simulator gave nearly the same latencies (225 and 105 ms), so its traces were used; those of the real run were lost to a wrong
file name. The median sweep's last read returned at 106 ms, because 190 reads and 90 joins passed through one event loop, in a window of 16 groups.

**Wrong guess: that the join queues were the main cause.** They are the other half, and no tuning of them gained over 20 ms. Simulated `larkspur`, one seed,
326 sweeps in 3 s; the first row is a run of 6 s:

| Variant | `sweep` p50, p99, ms | `belt` p99, ms | Packets/s |
| --- | --- | --- | --- |
| One coordinator | 225, 425 | 105 | 220,000 |
| Parts of 32 groups | 159, 304 | 69 | 201,000 |
| **Parts of 16 groups** | 154, 280 | 60 | 201,000 |
| Parts of 8 groups | 149, 260 | 56 | 202,000 |
| 16, and pieces of 10 ms instead of 20 | 140, 260 | 61 | 215,000 |
| 16, and workers reject at a quarter of the tolerance | 150, 276 | 58 | 199,000 |
| 16, and a worker's predicted wait grows with its own utilization | 147, 278 | 58 | 200,000 |
| 16, and all three, with pieces of 12 ms | 140, 249 | 58 | 209,000 |

The three planner changes were dropped. Over 33 runs with a rule change, a slow rack, or a paused rack and crashes, parts of 16 missed none of 13,176 sweeps
without them and 2 with them. Late binding of pieces was therefore not built.

The client splits the sweep, and not a coordinator, because then a paused coordinator costs one part, and the client's failover already handles each part.
The price is that parts can pin different versions and must be rerun, that in overload one refused part wastes the reads of the others, and that HTTP
callers get no split. Simulated `fanout-tail` gains too: its `sweep` p99 fell from 144 to 126 ms, and its `belt` p99 from 71 to 45 ms.

**A screen** waited for its batch, then for the pin, and then for the join. Simulated `larkspur` with a round trip of 2 to 3 ms, as means of 3 to 5 seeds:

| Variant | `belt` p50, p99, ms | Packets/s |
| --- | --- | --- |
| Split sweeps only | 35, 73 | 201,000 |
| Batches every 4 ms (runs of 1.5 s, against 34, 66) | 35, 64 | 244,000 |
| Ticks of 2 ms (the same) | 30, 61 | 207,000 |
| The join starts at once with the newest known version, and the result waits for the pin | 25, 59 | 204,000 |
| **That, and ticks of 2 ms** | 21, 55 | 207,000 |
| That, and batches every 10 ms | 21, 55 | 224,000 |

Shorter batches gain nothing, because 50 coordinators may each pin only every 10 ms. Both chosen changes apply only after 500 ms with spare capacity.
Over six seeds, `rack-stampede` then missed 1 of 11,991 sweeps against 4 without them, and `overload` 11 screens against 1,853, nearly all of those in one seed.
With 50 ms instead of 500 it was 4 and 2,175.

**Short runs on 120 machines**, seed 1, one each. Latencies are typical seconds after the cold start.

| Change, on top of the row above | Failed in the cold start; its length | `belt` p50, p99, ms | `sweep` p50, ms | Missed afterwards |
| --- | --- | --- | --- | --- |
| 55cc22a | 28,600; 30 s | 43, 92 | 217 | 28 sweeps and 2 screens in 40 s |
| Split sweeps, with the three planner changes | 76,300; 50 s | 43, 85 | 155 | 3 screens in 30 s |
| Joins ahead of the pin, without the planner changes | 74,800; 45 s | 38, 70 | 160 | None in 35 s |
| Four load machines instead of one | 69,000; 40 s | Not merged | | 1 query in 40 s |
| Less inlining on the coordinators | 35,100; 25 s | 22, 52 | 140 | None in 55 s |

- **One load machine had added 15 ms to every screen.** A sampled screen took 16.5 ms at its coordinator and 38 ms at the client, against 22 ms with four load machines.
  The single machine's tunnel thread was 73% busy. All earlier `belt` latencies on this page include that.
- The cold start got worse with the split, probably because a sweep now needs six coordinators that are not stalled by their compiler. `-XX:FreqInlineSize=80
  -XX:MaxInlineLevel=6 -XX:InlineSmallCode=800` cut the compiler's share of a coordinator's first 10 s from about 0.6 to 0.3 core.
- **Wrong guess: that a tenth of the fleet would reproduce the cold start.** With the same load on each coordinator, it ended within 10 s under all five sets of compiler flags.
- A duplicate of every small screen fragment without a reply after the silence timeout was written and dropped, because the supervisor had meanwhile
  learned to duplicate on a late probe. It was not measured by itself.

## `larkspur` unreduced, with split sweeps

Commit e95ce1d on 150 four-core machines, 49% busy, with the hypervisor taking 3% of their time on average and up to 45% on one machine. Four machines sent the load, so the checker
ordered different clients' events only if they were 100 ms apart. No seed had a violation, in 7.6 million results with 69 million rows each.

| Seed | `belt` missed, of 6.4 million | `belt` p50, p99, ms | `sweep` missed, of 32,000 | Of which with the slow rack | `sweep` p50, p99, ms | Work ratio | Unconfirmed | Slowest acknowledgement |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 | 23, 56 | 1 | 1 | 140, 252 | 1.004 | 0.008% | 2.5 s |
| 2 | 1 | 24, 59 | 7 | 4 | 143, 260 | 1.004 | 0.013% | 2.8 s |
| 3 | 1 | 22, 53 | 4 | 3 | 133, 247 | 1.004 | 0.015% | 2.5 s |

Sweeps missed 0.012%, against 0.47% before and a target of 0.01%. The `belt` p99 misses its 50 ms by 3 to 9 ms. Two thirds of the missed sweeps fell in the tenth of the
time with a slow rack; they were not traced. Of 31 sampled screens over 38 ms in the last short run, about a third had waited for the pin with their join long finished, and about a third for a
silent worker. Next to try: the three planner changes above, which shortened sweeps by about 10%, and an earlier hedge of the pin.

Higher rates, with seed 1, two clients on each load machine, 45 s of warm-up and 30 s without a timed fault or rule change:

| Scans/s | Rule cores, of 150; mixed, of 50 | `belt` missed | `belt` p50, p99, ms | `sweep` missed, of 3,061 | `sweep` p50, p99, ms |
| --- | --- | --- | --- | --- | --- |
| 50,000 | 105; 41 | 1 of 749,193 | 35, 72 | 1 | 173, 300 |
| 55,000 | 113; 43 | 3 of 824,831 | 40, 77 | 0 | 188, 316 |
| 60,000 | 126; 45 | 13 of 899,878 | 44, 89 | 7 | 217, 383 |

The join workers are the limit: at 60,000 scans/s they use 86% of their quota, against 47% for intake nodes and 32% for coordinators. The reports warn of a send lag of 11 to 15 ms
at the 99.9th percentile. The 600-machine run was not repeated.

A tenth of the fleet on 15 of the same machines, for 120 s, took 5,221 µs for each scan against 5,115 at full size, or 1,894 against 1,891 without the stand-ins and the catalog. It missed
none of 238,497 screens and 12,147 sweeps, with a `belt` p99 of 43 ms.

## Power loss with direct writes

Commit e95ce1d writes commits of 64 KiB or more with direct I/O. Four machines with an intake node each, and 2 rule workers, 2 coordinators and 3 catalog replicas among them, took
30,000 scans/s without stand-in cost, in screens of 50 to 700 scans so that commits of both kinds occur. In the first run, three of the four intake nodes were seen to have a segment open for direct I/O.
All four machines lost power at once, twice in each run, and resumed on their disks.

| Run | Power lost at, s of traffic | Checked results; rows | Audited rows | Violations |
| --- | --- | --- | --- | --- |
| 165 s | 57 and 106 | 10,734; 4,510,077 | 1,668,521, about the first 56 s. The nodes then reached the end of `--linger-s` | 0 |
| 75 s | 20 and 50 | 4,577; 1,981,438 | 1,636,123, the whole run | 0 |

The second run replaced the first because of that incomplete audit. In it, queries were answered again about 11 s after each loss.

## The figures that 0.3.0 published

Each run used eight-core AMD EPYC virtual machines with TLS, `cgroup` limits and their real round trip of about 3 ms: 9 machines, 18 for `fanout-tail`
and 80 for `larkspur`. Machines differ in speed, and near capacity that changes the misses of one seed tenfold. See [benchmarking](../../docs/benchmarking.md).

```sh
bin/shunt bench prepare --workload workloads/NAME.json --seed 9201 --cpu-limits cgroup --set cluster.rtt_ms=null --dir run --hosts ...
```

Rows with three runs pool seeds 9201 to 9203, with the worst run in parentheses. Sweep samples are under the 30,000 queries that show a rate of 0.01%.
Figures are from commit 59328c4, or with a † from commit 2774865. Both precede release 0.2.0, and its [later fixes cost some CPU](correctness-costs.md). In several `rack-stampede` runs the checker could require under a quarter of the swept rows.

| Workload | Runs | Target | `belt` missed | Sweeps missed | Other figures |
| --- | --- | --- | --- | --- | --- |
| `fanout-tail`, 120 s † | 1 | Standard; sweep p99 70 ms; work ratio 1.05 | 0 of 179,814 | 0 of 8,384 | **110 ms; 1.056** |
| `rack-stampede`, 320 clients | 3 | Standard; work ratio 1.10 | **0.0035%** (0.0054%) | **0.79%** (1.5%) | 1.07 at most |
| `hot-spots` † | 1 | | 2 of 308,905 | 0.44% | |
| `version-skew` † | 1 | Standard | 0 of 225,055 | **0.19%** | The slowest rule change took 3.4 s |
| `overload`, in its burst | 3 | `belt` 0.01%; 92% of the join capacity | **0.020%** (0.030%) | 73%, mostly refused | **83%** (80%); no miss in `recovered` |
| `real-scorers` † | 3 | Standard, without a poison row | 0 of 900,338 | **0.42%** (1.2%) | |
| `rack-stampede` over plain HTTP † | 1 | 0.01% and 0.05% | **1.1%** | **69%** | The load generator lagged. Prefer the Java client or a gateway |
| `larkspur`, 40,000 scans/s † | 1 | `belt` p99 40 ms; sweep p50 90 ms; 800 µs of engine CPU for each scan | 0 of 1,401,392 | 0 of 7,026 | **72 ms; 132 ms; 1,730 µs** |
| `larkspur`, 60,000 scans/s † | 1 | Standard | 4 of 2,100,808 | **1.3%** | |

- `larkspur` ran all 805 nodes and 400 clients for 70 s, with its slow rack, paused rack and crashes moved into that span, after a warm-up that is not counted.
- **A cold fleet fails queries in its first seconds of full load.** One run of 805 nodes on commit d5795cc failed 923 of 603,541, none after 5 s; its answers were not checked.
  Three runs on commit 72a8a0c failed 52 to 1,303 in their first second. Raise the load over some seconds after a restart of all nodes.
- **Sweeps are limited by worker CPU.** Packets and rows take about a tenth of a join worker's time, and most of an intake node's.
  Most missed sweeps are refused because the queue cannot finish them in time.
- **A recall** of 50.5 million rows on three two-core intake nodes took 27 to 30 s on one busy machine, and no screen missed. That is
  0.6 to 0.7 million rows for each CPU second, against a target of 1 million. [The journal](recall.md) has its method.

## Power loss with 0.5.0

**Question.** Do P2, P8 and P9 hold when every machine loses power at once and repeatedly, while rules change, tables are written and a group is copied?
The last such test predates the witnesses' records, group changes, replicated decision records and tables. Killing processes on one machine keeps the page cache, so it cannot show a missing sync.
Four machines for 16 nodes, and one for the clients of [the last check](../bugs/last-check-of-release-0.5.md), are the fewest with one replica of a group on each.

**Result.** Commit "Reject most fuzzy and truncated candidates sooner", with TLS, and each machine capped at 100 Mbit/s and 1,500 disk operations a second so that copies and syncs take longer.
The cluster first stored 900,000 scans that were old enough for tables. Clients then sent about 300 scans/s, sweeps, recalls, jobs, proposals and two or three rule changes a second.

| Power lost at, s | State | Queries were answered again after |
| --- | --- | --- |
| 8 | A decommission's copy had just started | 9.1 s |
| 61 | Another had 406,000 rows left | 8.3 s |
| 74 | The same copy had 322,000 rows left, 5 s after queries had resumed | 8.6 s |
| 119 | No copy | 8.3 s |

- The checker found no violation in 3,856 results with 497,826 rows. Sweeps afterwards had all 934,562 confirmed scans, the catalog had all 291 acknowledged changes, and both decommissions ended by themselves.
- The feed had the records of 253,526 delivered verdicts, and lacked 62. Those were from the last 0.13 s before a loss, and each was inside a reported gap, as P9 allows.
- An earlier run with five losses has no result: a bug in the harness ended it before it had saved its record.

**Repeat on the release's code,** commit "Fix two permanent catalog outages after restarts", on new machines. Power was lost five times: three times during a group's change, once 6 s into the restart
from the previous loss, and once without a change. The machines were also split two against two for 4 s. The checker found no violation in 4,537 results with 601,334 rows.
All 940,201 confirmed scans and 394 acknowledged changes survived. The feed had 306,397 records of delivered verdicts, and lacked 170 from the last 0.04 s before a loss, each inside a reported gap.
Queries were answered again 9 to 11 s after the last loss of each outage.
