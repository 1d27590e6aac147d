# Restarting a whole fleet

## Problem

After a power failure every process starts at once, under its CPU limit and into the full load. The target is that 99% of screens are answered from 20 s on.
The benchmark lifted the limit of a starting process, so this had never been measured. `limit_start` now keeps it, and the last miss came after 36 s.

CPU seconds until a node was ready, one run on a busy machine:

| Role | In all | C2 | C1 | With C1 alone |
| --- | --- | --- | --- | --- |
| Rule worker | 10.9 | 3.7 | 3.1 | 4.2 |
| Intake node | 12.3 | 5.1 | 3.1 | |
| Coordinator | 24.2 | 14.6 | 3.9 | 5.1 |

On a coordinator, C2 compiled 4,337 methods, and no package took over 21% of its time.

## Options

| Option | Result |
| --- | --- |
| No loop optimizations; no escape analysis; inlining to depth 3; less profiling and inlining in C1 | A coordinator still took 20.7, 22.4, 21.0 and 21.5 s, and each would slow the steady state |
| C1 alone | The quickest start, but it gives up what [C2 gains](cold-start.md#each-step-by-itself) for the node's whole life |
| A time limit for every warm-up | Not built. A single restarted node would take queries while it compiles, although its peers could answer them |
| **Listen first if most nodes of the role are down** | Chosen. Real queries warm the node, and C2 runs in the background |

The node connects to up to nine peers to decide. If no traffic has come 5 s after it is ready, it runs the usual synthetic rounds, so a planned start ends as warm as before.
Traffic cancels them. A first start has no traffic, and is unchanged.

## Results

`fleet-restart` at three fifths of its size (51 processes, 2,400 scans/s), with `cgroup` limits on 32 cores, one run each and no violation. Times count from the restart command.

| Build | The catalog serves | Last second with a missed screen | `belt` p99 under 40 ms |
| --- | --- | --- | --- |
| Warm-up first | 33 s, because it waits for the witnesses | 36 s | 36 s |
| **Listen first** | 6 s | 17 s | 23 s |
| Listen first, with C1 alone | 4 s | Before 10 s | Before 10 s |

With later changes to routing and writes, and another seed, one run each:

| Scans/s | Last second with over 1% of screens missed | Later misses, until 70 s |
| --- | --- | --- |
| 2,400 | 17 s | None |
| 9,600, the peak load | 26 s, and 36 s at the first rule change after it (205 screens) | None after 36 s |

So the 20 s are met at the brief's load, and **missed at four times that.** The run with C1 alone suggests that the background compiler, which shares the node's quota, costs most of the difference.
Holding C2 back until the backlog has gone was not tried: a directive that excludes a method excludes it for good.

## Asking the coordinators

A starting intake node asked every coordinator for its last acknowledgements, which is 320,000 connections in a fleet of 3,205 nodes.
Asking only its groups' homes would miss the writes of moved groups and of HTTP callers. So the node tells the catalog replicas which coordinators have written to it,
and with over 16 coordinator loops the next start asks only those. A coordinator that has not answered stays in the list.

## The compiler's thresholds

`fleet-restart` at its full size, on 32 cores that its 85 starting processes saturate, missed queries until 22 s after the start, in one run.
Ten nodes on five cores at 1,600 scans/s, one run each:

| Compiler flags | Last second with over 1% of screens missed, from the start |
| --- | --- |
| As shipped | 18 s, and 26 s for 24 screens |
| The JVM's default thresholds | 10 s |
| C1 alone | 8 s |

So the low thresholds, which exist for the warm-up, cost a cold node most of its delay.

## Pacing C2

The thresholds are fixed when the JVM starts, before the node knows whether its peers are up.

| Option | Outcome |
| --- | --- |
| Probe the peers in the launcher, or start the JVM again with other flags | Not built. It costs a second JVM's start, and a node that then gets no traffic could not run the full warm-up |
| Exclude C2 by a directive until the backlog has gone | An excluded method stays excluded |
| A low priority for C2's thread | Not built. A quota charges it all the same |
| **Write the JVM's flags at run time** (`JvmFlags`) | Chosen. The management API refuses these flags, so it uses the tables that HotSpot exports for the serviceability agent |

With `Tier3DelayOn` and `Tier3DelayOff` at -1, the JVM takes C2's queue for too long, and gives each hot method C1's code without a profile. That is nearly as quick as C1 alone, and it can be undone.
`CompilerPacer` undoes it from 15 s after the first traffic, in those tenths of a second in which the compilers have used less than a fifth of the time.

Nine nodes on four shared cores with `cgroup` limits, at 800 scans/s and 50 sweeps/s. One run each; times count from the restart.

| Build | Last second with over 1% of screens missed | Later misses, of 400 screens a second |
| --- | --- | --- |
| Low thresholds | 25 s | 1 |
| Default thresholds | 15 s | 112 at the first rule change, at 19 s |
| The two flags at -1, with the low thresholds | 25 s | 2 sweeps |
| **Also `TieredOldPercentage`, `Tier0Delay` and higher thresholds** | 12 s | 1 screen at 13 s, and none in the next 45 s |

At a coordinator's peak load of 3,200 scans/s, with cheaper stand-ins, the last such second was 20 s before and 11 s after. The first rule change then cost 29 screens, at 19 s. That comparison includes the day's other changes.
After a minute, the coordinator's event loop still took 370 ms/s against 315, because C2 had not finished.

**What failed:** the two flags alone. A method that has run for ten times a threshold ignores them, and with low thresholds that is nearly every method. Hot loops still ignore them, and do reach C2.

## A worker's restart in a running cluster

A shortened `crash-recovery` left 6.2% of the stores unconfirmed, against 2.3% on 0.3.0. The simulator, which has no warm-up, showed no such difference at 1,000 scans/s: 0.16% and 0.08% for two seeds, against 0.20% and 0.10%.
The slow seconds were those of the partition, which follows the restart of another rack. While that rack warms up, three fifths of the groups have lost two replicas. Eight real nodes confirmed the warm-up as the cause: one of four replicas restarted, and another was cut off 9 s later. One run each:

| Build | Ready after | Unconfirmed stores |
| --- | --- | --- |
| 0.3.0 | 8.9 s | 0.04% |
| Before the change below | 11.5 s | 12% |
| **After it** | 6.2 s | 0 |

A worker whose peers are up now runs 40 rounds with C1 alone, and then paces C2. That takes 5 CPU seconds instead of 15 to 17. The whole `crash-recovery` then left 0.20% unconfirmed, in one run on 32 cores. A coordinator keeps the full warm-up, because compiled code is all of its work.

In one run at 400 scans/s for each intake node, one of four was restarted like that, together with a rule worker. No query missed. Its event loop took 86 to 91 ms/s in its first 12 s, when the others took 50 to 66, and
61 to 67 ms/s after a minute, when they took 61 to 68.
