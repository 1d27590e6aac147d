# The scheduler: what caused misses, and what each mechanism gains

## Method

Unless a row says otherwise, the figures come from the simulator, on short variants of the public workloads with 2,000 rules.
Its costs were raised twice while this work went on, so compare figures only within one table. The samples are small: they show
effects of 0.3% and more on sweeps, and nothing near 0.01%.

| Variant | Made from | Change |
| --- | --- | --- |
| slow | `rack-stampede` | 24 s at 7,000 scans/s. Rack 1 is ten times slower for 22 of them, so the surviving join workers are 85% busy |
| flap | `rack-stampede` | 24 s. Rack 3 pauses for 1 s in every 3 |
| hot | `hot-spots` | 20 s, with the burst and one reshuffle |
| skew | `version-skew` | 20 s, with the delayed rack and the slow rack throughout, and no large import |
| over | `overload` | 14 s, with a burst of 10 |

## First table of the five policies

Commit 0ba9520, real processes under `throttle` limits, one run for each cell, with full clusters and rates but spans of 15 to 26 s. The machine also
ran other work. A cell is missed screens / missed sweeps (work ratio).

| Workload | Screens / sweeps | `adaptive` | `static` | `hedge` | `greedy` | `reroute-only` |
| --- | --- | --- | --- | --- | --- | --- |
| `fanout-tail` | 22,441 / 1,049 | 0 / 0 (1.00) | 105 / 244 (1.02) | 0 / 0 (1.03) | 0 / 0 (1.00) | 0 / 0 (1.00) |
| `rack-stampede` | 84,430 / 1,266 | 1 / 16 (1.01) | 818 / 219 (0.99) | 6 / 457 (1.00) | 0 / 57 (1.01) | 2 / 100 (1.00) |
| `hot-spots` | 69,083 / 578 | 0 / 0 (1.01) | 143 / 192 (0.98) | 1 / 151 (1.11) | 0 / 0 (1.01) | 0 / 48 (1.01) |
| `version-skew` | 55,266 / 730 | 0 / 1 (1.02) | 100 / 119 (1.02) | 0 / 73 (1.07) | 0 / 3 (1.02) | 0 / 10 (1.01) |

The three failures that the product exists for:

- **Stragglers under `static`:** 23% of the sweeps of `fanout-tail`.
- **A stampede under `greedy`:** slight here, and plain on `rack-stampede-hard`; see [stampede-control.md](stampede-control.md).
- **Moved work on a node without the version:** 57,432 fragments on `version-skew` when routing by version is off; see the ablation below.

## Causes, largest first

The first full `rack-stampede` missed no screen and 46 of 5,967 sweeps.

| Cause | How we knew | Change | Result |
| --- | --- | --- | --- |
| Clients hedged every sweep at half its deadline, so a queue doubled its own load | Missed sweeps had 4 or 5 attempts | The coordinator reports progress, and the client then does not hedge | Work ratio with a slow rack: 1.06 (full workload) to 1.02 (slow) |
| A few rows starved on a slow node behind screens, and were never moved | Traces: 349 of 353 rows joined. Alternatives were predicted at 150 ms and took 10, because urgent work overtakes the queue | Predict waits by deadline; keep sweeps off nodes under 40% of their speed; clamp cost samples | slow, 4 seeds: 27 missed sweeps to 11. Not measured separately |
| Moves went back and forth, because the best of several stale predictions is optimistic | 20,000 `time` replans in 10 s of overload | A move must halve the time, unless staying misses | Replans 20,000 to 4,000; slow 11 to 5. It cost goodput in overload: 94% to 87% of join capacity |
| In lasting overload, admitted sweeps waited until they missed | Median sweep latency 380 ms | The admission bound falls from 85% of the slack as refusals continue | 87% to 91% with a floor of 45%. The floor is now 33%, which was not measured by itself |
| Pins and writes were 14 of a screen's 19 packets | Profile: flat, 30% kernel, about 250 µs of CPU for each packet | Batches every twelfth of the deadline, up from every 4 ms | slow: CPU per scan 4,096 to 3,430 µs, sweeps missed 10 to 0. Real processes: only 3,710 to 3,644 µs (medians of three alternating runs, inside the range) |

With the client's hedge active, `static` missed only 3 of 1,561 screens on `smoke`, since a resend elsewhere is a crude replan.
Progress reports for screens too make that 37.

## Ablation

Two seeds each. Cells give missed sweeps of 2,414 (slow), 1,000 (hot), 1,201 (skew) or 1,417 (over), and no screen missed unless stated.

| Mechanism turned off | Variant | With | Without | Kept? |
| --- | --- | --- | --- | --- |
| Shedding | over | 748 | 1,022, and 31,819 of 203,522 screens | Yes |
| Plan rewrites (`reroute-only`) | hot; slow | 0; 0 | 77; 6 | Yes |
| Routing by version | skew | 0, and no rejection | 7, and 57,432 fragments on a node without the version | Yes |
| Costs by stream | hot | 0, work ratio 1.006 | 0, but 6 screens and 1.036 | Yes |
| Shared health | slow; flap | 0; 5,443 replans | 3; 13,927 replans | Yes |
| Receiver admission | slow | 0 | 2 | Yes; see the later ablation below |
| Random sampling | slow, flap | 0 | 0 | Yes; see below, and [stampede-control.md](stampede-control.md) |
| Probing the join workers' load before each sweep | slow, 3 seeds | 7 of 3,608 | 5 | Removed |

## The hedge baseline's parameters

One seed. Missed sweeps of 1,225 (slow) and 493 (hot), with the work ratio.

| Percentile | slow, budget 0.05 | slow, budget 0.2 | hot, budget 0.05 | hot, budget 0.2 |
| --- | --- | --- | --- | --- |
| 90 | 35, and 6 screens (1.055) | **39** (1.060) | 97, and 15 screens (1.105) | **88** (1.165) |
| 95 | 59 (1.038) | 59 (1.038) | 104 (1.086) | 102 (1.084) |
| 99 | 111 (1.028) | 111 (1.028) | 95 (1.034) | 95 (1.034) |

The defaults are 90 and 0.2. The best value is at the edge of the range, so lower percentiles remain to be tried.

## Packets and wake-ups saturated the machine

Under `cgroup` limits on an idle 32-vCPU machine, `rack-stampede` missed 0.3 to 2.7% of screens and 7 to 53% of sweeps. The nodes used 23 cores, of
which 11 were stand-in work, for 52,000 packets/s. The state sustained itself: delays caused failovers and rejections, and both add packets.
Most of the cost was Java code, at about 120 µs for each message with a flat profile. A node that wakes runs with cold caches and a cold TLB.

Each row is one run of 20 s (8 calm, 12 with a slow rack; 65,176 screens and 987 sweeps), on top of the row above:

| Change | Cores beyond the stand-ins | Packets/s | Screens missed | Sweeps missed |
| --- | --- | --- | --- | --- |
| None | 12.3 | 52,000 | 1,755 | 520 |
| Transparent huge pages | 11.1 | 40,000 | 44 | 67 |
| A group's queries on one coordinator; input read on ticks; the injected round trip in one direction | 7.8 | 26,000 | 5 | 9 |
| Three rule changes instead of one, with the handover | 8.2 | 27,000 | 3 | 24 |
| Clients leave a slowed coordinator entirely; slices of 5 ms; equal pieces | 8.2 | 25,000 | 3 | 10 |

The three changes of the third row were not separated. The one-way round trip makes the emulation cheaper, not the product.

- **Wrong guess: that an even load over the coordinators is harmless.** Ten replica groups on 24 coordinators made batches of two screens, each with its
  own pin and eight write packets. An earlier attempt concentrated them by requests in flight, which failed because a congested system has many. The
  coordinator's own load is the signal that works.
- A slowed coordinator then kept its even share, and missed its sweeps. A proportional diversion alone left some coordinators idle beside saturated
  ones, so each link also has a share that integrates its excess load.
- **Wrong guess: that huge pages gain nothing.** They had been tried on a busy machine.
- C2 on join workers gained nothing in 40 s, during which it was still compiling. On 8 coordinators under `overload` it saved a tenth of their CPU.

### The floor under `cgroup` limits

While a rack is slow, 11.8 cores remain for 9.5 cores of joins and about 1.2 of the engine's own work. Screens take 3.1 of them, so sweeps arrive at
a queue that is 87% busy and serves one in 17.5 ms. Such an M/D/1 queue exceeds 330 ms for about 0.5% of arrivals (computed). With half the engine's
cost that is 0.02%, and with none 0.0003%. The misses that remain on this workload are therefore the join workers' CPU for each packet.

## Overload

One run each under `cgroup` limits, with a burst of 10 s (89,903 screens). Join capacity is 36,000 rows/s.

| Change, on top of the row above | Screens missed | Rows/s answered |
| --- | --- | --- |
| The changes above | 2,197 | 20,800 |
| Sweeps are admitted by their expected size; a coordinator's own stall no longer counts as a lost catalog | 1,254 | 21,800 |
| Each coordinator admits only its share in lasting overload; [burst and weight](cpu-limits.md) of the cgroups; cheaper matching | 34 | 26,100 |

In the simulator, goodput stayed between 28,100 and 30,300 rows/s for every setting of the pace, the utilization above which it applies, the bounds at
arrival and at known input, and a further check before the first join, which was dropped. About a sixth of the admitted sweeps still time out, each on
one or two workers whose share of its rows was several times the mean.

Also in the simulator, on slow at 7,300 scans/s with three seeds, 107 missed sweeps became 82 when a worker's speed for sweeps was predicted from the pool's
share of screens, 76 when screens avoided long sweep queues more strongly, and 65 with both and no such term for sweeps. The seeds differ by more than that.

Pacing pins by their measured latency was removed again: a lagging coordinator measures its own lag, and pins less just when it needs to finish queries.

## The floor of one ideal queue

A throwaway model served `rack-stampede`'s arrivals during the slow rack from one fluid queue: screens first, then the earliest deadline, and the largest sweep
dropped when the set was infeasible. It has no stale views, no pieces and no other faults. "Lead" is the time that a sweep spends outside that queue, on its pin,
reads and replies. Each cell is the share of 150,000 sweeps that missed.

| Scans/s | Join cores | Lead 0 | 60 ms | 120 ms |
| --- | --- | --- | --- | --- |
| 6,500 (T2) | 12.1: the stand-ins alone | 0 | 0 | 0 |
| 6,500 | 11.5: less the real work on each row | 0 | 0 | 0.004% |
| 6,500 | 10.9: less the packets too, as under `cgroup` limits | 0.005% | 0.015% | 0.057% |
| 7,150 (T3) | 12.1 | 0.003% | 0.009% | 0.035% |
| 7,150 | 11.5 | 0.048% | 0.11% | 0.24% |
| 7,150 | 10.9 | 0.54% | 0.80% | 1.2% |

So T3's 0.01% needs an engine that costs the join workers nothing, and T2's is at the floor under `cgroup` limits.

## Sweeps that starve behind screens

In overload, about a sixth of the admitted sweeps timed out with nearly all their rows joined. Screens took half of the join capacity, but all the time of
some workers, and a sweep's deadline counted as 400 ms later than a screen's. Simulator, four seeds each; "t3" is slow at 7,150 scans/s.

| Order on a worker | over: admitted sweeps that timed out | over: rows/s | over: screens missed | t3: sweeps missed, of 4,790 |
| --- | --- | --- | --- | --- |
| A sweep's deadline counts 400 ms later | 112 | 29,888 | 0 | 8 |
| 130 ms later | 2 | 32,327 | 0 | 4 |
| 60 ms later | 99 | 28,031 | 16,706 | 6 |
| A screen is due after 30% of its timeout | 7 | 32,448 | 0 | 3 |
| After 42% | 3 | 32,468 | 0 | 4 |

A fixed offset works only between two cliffs that depend on the workload's deadlines. The share bounds a screen's delay for any deadlines, and is a third.
**Wrong guess, earlier: that admission was too lax.** No setting of it had changed the goodput.

## 120 random workloads

A throwaway generator drew clusters of 3 to 20 join workers, costs, deadlines, round trips and two timed faults each, at 40 to 72% of the capacity that a failed rack leaves.
100 of 120 simulated runs of 11 s had no miss. Most of the other 128 misses involved a row that cost 10 to 60 times the mean. Such a row looks like a slowed worker, so it was
moved from one weak node to the next, and each move burned it again.

| Change, on top of the row above | Screens missed | Sweeps missed | Mean `sweep` p99, ms |
| --- | --- | --- | --- |
| None | 54 | 74 | 228 |
| A costly score raises the row's join estimate; a worker counts an overdue slice in its backlog | 55 | 68 | 225 |
| A stall raises the rows' estimates; rows that are too slow on intake nodes are fused | 51 | 52 | 222 |
| Short pieces and early duplicates on idle workers, and the limit below | 37 | 54 | 219 |

The counts come in clumps, so only the whole gain is clear. The first three rows, with the scoring window and the smallest piece, took t3 from 16 missed sweeps to 8.
Attributing a whole stall to its rows inflated the backlog of large fragments threefold, and made admission refuse small sweeps, so at most 60 ms count.
Not built: a worker that reports its running slice's CPU time, which would tell a costly row from a slow processor at once.

## The tail of `fanout-tail`

A paused join worker cost a sweep about 65 ms: its piece's 20 ms, 10 of grace, and 28 until the probe's timeout, which is long because workers answer between slices.

| Simulator, four or five seeds of 20 s | `sweep` p50 | p99 | Packets/s |
| --- | --- | --- | --- |
| Before | 57 | 122 | 32,700 |
| A duplicate once the probe is later than nine in ten are | 57 | 114 | 32,800 |
| Also pieces that shrink with the utilization | 48 | 89 | 33,600 |

## The two mechanisms that had shown no gain

Simulator, commit 957a071, four seeds of t3 and over, and the 120 random workloads.

| Turned off | t3: sweeps missed | over: screens missed | over: rows/s | Random workloads: screens, sweeps missed |
| --- | --- | --- | --- | --- |
| Nothing | 1 | 0 | 32,455 | 33, 47 |
| Random sampling | 8 | 0 | 31,602 | 26, 38 |
| Receiver admission | 2 | 990 | 31,117 | 29, 59 |

Both stay: they matter near saturation. On the small, less loaded clusters of the last column, the best node of all is as good or better.

## The cost model's error

On real processes with a ramping rack, fragments took 30 to 50% longer than predicted, mostly because a reply waits for the coordinator's tick and a sweep is overtaken. Each coordinator
now learns one residual for screens and one for sweeps. In the simulator that left an error of 2 to 11%, and halved the probes (over: 2,451 to 1,145 a second).

## The hedge's percentile, on real processes

On `rack-stampede` with seed 1, the 90th percentile missed 511 screens and 154 sweeps at a work ratio of 1.04, and the 75th 17 and 169 at 1.11. Each is one run.

## Refusals in short bursts

On commit e95ce1d, 30 of `rack-stampede`'s 37 missed sweeps were refusals. **Wrong guess: that admission had become too strict.** In the simulator at 7,450 scans/s with six seeds,
a bound of 105% of the slack instead of 85% missed 76 sweeps instead of 65, and lowered the goodput of over by 2%. Not tried: refusing only some of the sweeps that all
coordinators see above the bound at the same moment.

## Packets in congestion

During `rack-stampede`'s slow rack, the join workers spent 1.3 of their 12 cores outside the stand-ins. The profile was flat: about 160 µs for each received packet and its reply, and
only 1.1% of all CPU in matching. Three real runs of 20 s with one seed:

| Change, on top of the row above | Tasks/s | Packets/s sent | Cores outside the stand-ins | `sweep` p99, ms |
| --- | --- | --- | --- | --- |
| None | 4,656 | 4,279 | 1.30 | 345 |
| The screens of a batch share a plan, up to 5 ms of CPU | 2,608 | 3,543 | 1.14 | 360 |
| The largest pieces for every sweep; not kept | 1,897 | 2,959 | 1.03 | 400 |

Other load on the host moves that cost between 0.93 and 1.3 cores for nearly the same code, without any steal time, so the choices below come from the simulator. A throwaway patch charged each worker's
packets to its CPU limit, which is harsher than real processes are. "slow" has 6,300 scans/s and 24 seeds of 20 s: about 24,000 sweeps and 1.5 million screens.
"hard" is `rack-stampede-hard` with 16 seeds, and "over" has 8 seeds. A cell is missed screens / missed sweeps.

| Change, on top of the row above | slow | hard | over, rows/s |
| --- | --- | --- | --- |
| None | 7 / 546 | 78 / 4,517 | 24,743 |
| A queued sweep fragment moves only if it would miss | 5 / 364 | 71 / 4,400 | 25,098 |
| Shared screens | 14 / 232 | 514 / 3,965 | 26,284 |
| Degraded nodes serve sweeps instead of screens | 0 / 392 | 1 / 4,150 | |
| They take a third of a piece | 1 / 247 | 1 / 4,692 | |
| Only in congestion; with the client's changes of commit bc606db | **2 / 200** | **3 / 4,681** | **26,387** |

A shared piece of nine rows took over 100 ms on a slowed worker, and held four screens. Leaving such workers idle instead missed 3 / 827 on slow, so their 2.5% of the capacity matters.
The result trades 4% more missed sweeps on hard for almost no missed screen. On real processes, the last three rows made no clear difference in two pairs of runs.

| Tried and dropped | Missed sweeps on slow, with / without | Note |
| --- | --- | --- |
| Probing a quiet worker after a quarter of the slack, not a seventh | 210 / 226 | Within the seeds' spread |
| A wider validity range for sweeps | 210 / 206 | |
| Pieces as long as the queue, not half | 210 / 174 | |
| Screens avoid sweep queues twice as strongly | 210 / 215 | |
| Duplicating a shared screen once it is later than an alternative takes | 313 / 232 | 1 missed screen instead of 14 |
| No rejection once half of a sweep is joined | 197 / 200 | |
| No rejection from the fourth attempt on | 432 / 200 | 183 missed screens on over |
| Keeping the original attempt of a move | 470 / 200 | |
| All sweeps on three coordinators; 12 seeds | 140 / 122 | **Wrong guess: that fewer, better informed planners balance better.** One real run with 5 coordinators had suggested it, and a second did not |
| C2 on join workers, after six times the warm-up | | 1.29 cores instead of 1.03, in one real run with blocking compilation |

### The result on real processes

With three full seeds, `rack-stampede` went from 12 missed screens and 37 sweeps (commit e95ce1d, another machine) to 2 and 20. T3 did not improve: 3.4% before and 3.7% after.
In one pair of runs of `overload`'s burst alone, goodput rose from 25,400 to 27,654 rows/s, and 90 missed screens became 1.

The full `overload` was worse than on the earlier machine: 73% of join capacity instead of 80%, and 0.26% of screens instead of 0.013%. Each seed lost 213 to 526 screens in the burst's first second.
One run without the changes of this section lost 174 there, so they are at least not the only cause. A run without report windows, whose start reads every node's metrics, still missed 115 screens by the burst's third second, on a contended host.

That was a [cascade of failovers](client-failover.md#avoiding-many-coordinators-at-once). With its fix, the three seeds lose 4, 51 and 218 screens there, and the goodput is 81%. The host was also
quieter, and these runs did not alternate with the earlier ones, so the gain is not the fix's alone. Three short runs with, without and with it missed 0, 1 and 16 screens.

### The sweeps of seed 3

In five seeds of `rack-stampede`, only seed 3 misses sweeps: 25 in seconds 94 to 96. `greedy` misses 32 in second 94. Replaying each seed's own arrivals through the ideal queue, with the timed faults only and a lead of 60 ms,
gives 2 misses if the engine takes 1.4 join cores, both in that second, and none if it takes 0.7. A join worker was also paused in that second, and another slowed, which the model omits.
Of the first eight real misses, three were rejected repeatedly near their deadline, and five refused at admission. The distance to the floor is probably partly the scheduler's: a refusal lowers the
next bound, and all coordinators refuse together.
