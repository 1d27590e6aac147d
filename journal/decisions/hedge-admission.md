# Which late screens get a copy

## Problem

On the fleet at the brief's load, 0.5.0 missed 33 of 3.0 million screens. 17 of the 22 sampled misses ended with "was silent, after attempt_count=1": the client had waited 150 to 270 ms for one coordinator, and had never sent a copy,
although the machines were 72% idle. The limit is no miss, because a copy after 50 ms needs 31 ms.

A log of each missed call's decisions in the simulator showed the cause. `CoordinatorStatus.load` remembers a peak for seconds, which keeps whole groups from returning too early. The client used it for copies too.
After one stall, a loop at a load of 0.3 reported over 0.9 for a second or two. As a home, it then counted as silent only after 250 ms. As a substitute, it got no copy.

## Method

Simulated, with `--costs fleet`, a round trip of 3 ms, 8 coordinators, 32 clients, 3,200 scans/s and three seeds of 25 s, which is 119,970 screens. Cells are missed screens. Misses come in clumps, so a factor of two means little.

| Workload | Coordinators |
| --- | --- |
| Stalls | Half a core. Paused 8% of the time for 50 to 600 ms, and 12% for 4 to 60 ms. One rack is delayed by 50 to 200 ms for 2 s in each 5 s |
| Busy | 0.23 core. Paused 2% of the time for 50 to 600 ms. About 8% of the sweeps are shed |
| Full | 0.16 core. Paused 1% of the time. Two thirds of the sweeps are shed |

## Options

| Option | Stalls | Busy | Full |
| --- | --- | --- | --- |
| 0.5.0 | 60 | 734 | 3,418 |
| Any copy is allowed while the balancer's median load is below 0.65 | 0 | 1,405 | 4,589 |
| The same, and a full loop is silent after 60 ms | | 1,214 | 6,375 |
| Copies follow the present load (`own_load`), with the small changes below | | 123 | 757 |
| **The same, and a full loop is silent after 60 ms** | **0** | **28; 39** | **309; 478** |
| After 30 ms | | 361 | |
| 60 ms, and a silent loop's copies may go to a full one | | 111 | |
| 250 ms, and groups follow the present load too | | 118 | |
| 250 ms, and a busy loop's copies go to one below 0.65 instead of 0.45 | | 297 | |
| 60 ms, and a sweep that a full root refuses is retried among calm peers | | 77, and 96 sweeps against 78 | 463 |

The second figures are of the final code, which also requires a low recent latency before it lifts a limit.

**Wrong guess: that the median load shows whether copies are affordable.** It is up to a second old. When one pause tipped two loops over, clients sent each screen to four loops until the next poll. Only the target's own fresh report stops that.

These were not measured by themselves, and each has a case in `HedgeAdmissionTest`:

- A substitute whose ping is unanswered after 15 ms is passed over. Before, the other screens waited until the first copy had timed out there.
- A denied copy is tried again after a quarter of the hedge delay instead of the whole.
- With headroom, leaving a silent loop needs no budget. Clients whose home stalls often had spent theirs on stalls that ended just before the copy's answer.
- With headroom, a screen in the second half of its timeout does not wait for another one's copy.

## Loops that stall at times

`StallMonitor` makes a loop report the highest load while stalls take a quarter of its time. When most candidates were such loops, a paused home's queries again got no copy, although those loops were idle and answered pings.
`own_load` now leaves that flag out. Roots use it for a part whose coordinators are all silent, and a flagged root reports progress, so that a sweep does not hop among flagged roots.

*Stalls, harder* pauses coordinators 10% of the time for 50 to 600 ms and 15% for 4 to 100 ms, and slows one rack tenfold at times. It has 96,037 screens and 1,761 sweeps. The engine has the other changes of release 0.6.0 up to
"Keep a recall job's rows out of the cache", or in the first three rows a few fewer. Cells are missed screens; missed sweeps, of seeds 1 to 3.

| Option | Stalls, harder | Busy |
| --- | --- | --- |
| Before | 184; 74 | 69; 125. Six more seeds: 534; 437 |
| `own_load` without the flag | 12; 59 | 195; 200. Six more seeds: 506; 444 |
| The same, and hedges skip any number of full loops | 11; 85 | 425; 431 |
| Roots use `own_load` for every copy | 19; 15 | |
| The same, also for silence, and flagged roots report progress | 17; 8 | Six seeds: 119; 520, against 443; 462. The work ratio rose from 0.60 to 0.67 |
| **Roots use it only for a silent part, and flagged roots report progress** | **20; 8** | 212; 199, with a work ratio of 0.58 |

The fifth row also refused 74% of the sweeps in *full* instead of 63%, so it was not adopted.

## A client's first screens

When load began at 160,000 scans/s, the fleet failed 49,000 queries in 1.5 s. The clients were on schedule to within 55 ms, and the workers and then the pins were late. But in the first 0.3 s many screens had three or four attempts.
A client's usual latency started at 0 and rose by at most 2 ms with each answer, so it hedged after 30 ms, and the first change above took that for headroom.

The estimate is now the plain mean of the first 16 answers. Before the first answer, the retry reserve does not grow with the running calls.
Simulated, with coordinators slowed fourfold and rows 1.6 times as costly for the first 0.4 s of 12,000 scans/s, six seeds missed 5,434 of 72,205 screens instead of 9,222. The two parts were not measured by themselves.

## On the fleet

With the first change and the release's other ones (daf0ab62), on machines that lost 12.7% of their CPU time, the eight load machines that kept their schedule missed none of 2,064,241 screens. The other four missed 78, of which 75 in one stall of one load machine.
That run does not separate this change from the others. Clients hedged 1.0% of their queries, and were denied 76 retries.

## What stands in the way

- A stall of the client's own machine that lasts for most of a deadline. No copy leaves it.
- Near the coordinators' capacity, a substitute that takes a whole group becomes full, and passes both groups on. That is most of what *busy* still misses, and what `coordinators-killed` misses with `--costs fleet`: 0, 992 and 1,744 queries
  in three seeds, nearly all screens among them in the 0.9 s after the kill. With the calibrated costs it misses none.
- A screen's p99 was 58 ms on those eight load machines, and 48 ms on the best. About 1% of screens are hedged, after at least 30 ms. An earlier hedge was not tried: the p90 is 27 ms, so it would copy a tenth of them.

## Costs

Five bytes in each reply. The work ratio was 0.840 and 0.839 in *stalls*, and 0.555 and 0.592 in *full*, where more queries are answered.
A client of 0.5.0 ignores the field, and a coordinator of 0.5.0 lacks it, so its peak load applies.
