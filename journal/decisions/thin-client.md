# Halving the client's constants, and a hot replica group

## Problem

The client and `CoordinatorRouting` had 48 named numeric constants (the first release's client had 61), and about 20 further literals. Each kind of call had its own timers.
`GroupSharing` let a group spill only to an idle coordinator, so in a busy fleet a hot group stayed on one until that stalled.

## Principles

There are now 24 named constants, limits included, and 7 literals, nearly all a factor of 2.

| Principle | Replaces |
| --- | --- |
| `Timing` has one jitter, one range of silence, one range of backoff and one transfer rate | The margins, ping intervals, lifetimes and backoffs of each class |
| Every call waits in `RoutedCall`: it pings after one interval, and moves after two | The store's own wait for a write |
| One count bounds failed attempts and running copies, and sizes the retry reserve | Four counts |
| One multiple of the usual latency, 2, decides both a screen's hedge and its postponement | 3 and 1.5 |
| Penalties are an order, and the diversion range runs from busy to full | Four weights and a range |
| Another group's coordinator counts as 1.5 times as loaded | `GroupSharing`, and its random pings |
| The sequencer decides once for each version which calls to rebase | A timer |

Their gains on workloads were measured together; [shared-health.md](shared-health.md) has the failover figures.

## Diversion

*Overload* is 11 s of `overload`, and *hot* a fifth of `larkspur-surge` with the same hottest stream and coordinators that are about 80% busy. Both are simulated with doubled packet costs. Cells are the missed screens of two seeds.

| A foreign coordinator counts as | Range | Overload, of 87,000 | Hot, of 61,000 |
| --- | --- | --- | --- |
| `GroupSharing` | 0.1 | 5,229, 4,811 | 634, 0 |
| Never used for load | 0.1 | 3,660, 3,100 | |
| Its load + 0.4 | 0.1 | 4,855, 4,793 | |
| The same, free for 30 ms after each use | 0.1 | 9,836, 7,931 | 3,151, 2,360 |
| Its load + 0.7 | 0.1 | | 1,895, 2,312 |
| Its load + 0.1, with the digest | 0.1 | | 22,401, 27,044 |
| Its load + 0.4 | 0.4 | | 1,531, 1,697 |
| Its load × 1.5 | 0.1 | 3,244, 4,943 | 2,403, 3,047 |
| **Its load × 1.5** | 0.3 (0.35 in the product) | 4,129, 2,758 | 2,377, 3 |

**Wrong guess:** that a diversion is free once its writes are paid for. Any stickiness brought the feedback loop back. `GroupSharing` wins one seed of *hot*,
probably because its hot group claimed coordinators while the fleet was still idle.

| Run | 4df7420 | dcb8406 |
| --- | --- | --- |
| Simulated `larkspur-surge` at full size, 7 s with the surge, 2,000 rules, no slow racks or delayed rules: missed screens of 275,000 | 20,452, 19,152, 18,791 | 0, 0, 0 |
| Its missed sweeps, of about 350 | 116, 122, 114 | 3, 15, 11 |
| Its `belt` p99 | 265 ms | 81 ms |
| Real `overload`, 35 s, one run: missed screens of 225,000; sweeps of 1,731 | 73; 719 | 26; 645 |
| The same with coordinators of 0.35 core, which saturate | 14,154; 807 | 10,984; 790 |

The cost of the wider range is a less even spread: with one group on six coordinators that are 80% busy, the busiest gets up to 1.25 times its share instead of 1.2, and `RoutingTest` now allows that.
Adding a whole penalty to the rack of a stalling coordinator made that test oscillate, so the rack's load is only raised to full.

## Long sweeps

After each rule change, a screen waited 100 ms for its client's long sweep, which was then rebased anyway. A sweep with over a second left is now rebased at once, and in `VersionOrderTest` the screen takes its usual 8 ms.
Screens still wait once the sweep has begun to send its result, because it needs that time to end between two versions. This was not measured on real processes.

Rerunning early every sweep with under 200 ms left missed 8 to 18 queries of that test's 20,000 at a change every 30 ms, so only those in the later half of their time are.
A repeat for a newer version also used to restart the hedge timer on the same coordinator, so frequent changes kept a sweep on a paused one. It now leaves a silent coordinator.
