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

So the low thresholds, which exist for the warm-up, cost a cold node most of its delay. They are fixed when the JVM starts, so the launcher would have to probe the peers. That is not built.
