# Collector pauses

## Problem

`HeapLimiter`'s full collection had paused a coordinator for 426 to 939 ms. [Other collectors](jvm-warm-up.md#other-collectors) cost more than they saved.
Nobody had watched a node for longer than a few minutes.

## Steady state

One replica group at `larkspur`'s rates (400 rows/s on each intake node, 100 sweeps/s), three rule workers, a coordinator and a catalog replica ran on a four-core machine
with `cgroup` limits and no faults.

| One run each, of 30 minutes, with no violation | b6e2596, after an hour of load, without TLS | With chunk reuse, after 13 minutes, with TLS |
| --- | --- | --- |
| Scans on each disk | 271 MiB, a full hour | Up to 43 minutes |
| An intake node's promotion | 75 KiB/s | 0.3 KiB/s |
| Its full collections | Every 19 minutes, for 49 to 108 ms | None |
| Full collections of the other roles | None | None |
| Young collections: median, longest | 0.9 to 1.6 ms, 23 ms | 1.3 ms, 22 ms |
| Peak resident memory of an intake node | 270 MiB | 227 MiB |
| Engine's share of an intake node, and of a rule worker | 45%, 6% | 46%, 7% |
| Missed screens and sweeps, of 360,000 and 180,000 | 0, 0 | 54, 290 |
| CPU time that the hypervisor took | 171 s | 612 s |

The second run's misses came in three bursts, mostly as refusals, with no long collection. Its machine was the likely cause, but it also had a revised scheduler, and they were not traced.

The first chunk of each second's cached rows was allocated anew, lived for 30 s and was promoted. The replicas of a group fill at the same rate, so they collected
within five minutes of each other. That chunk is now reused too. Only large requests and imports still cause a full collection.

## Hiding a full collection

Three coordinators, 800 scans/s and 100 sweeps/s. A patched build kept about 300 MB of small objects alive and collected about every 10 s, for 270 to 860 ms.
Cells are the missed queries of each run, of about 60,000 in 120 s on an eight-core machine, or of 50,000 in 100 s for the last row.

| Pausing coordinators | Collecting at once | Telling callers to leave 1 s before (17af321) |
| --- | --- | --- |
| All three, before the fix below | 148, 219, 186, 24 | 212, 111, 83, 261 |
| All three, after it | 124, 57, 205, 0 | 80, 180, 0 |
| **Only the shard's coordinator** | 0 | 0 |

**Wrong guess: that the pause has to be announced.** Failover hides it, so the diversion was removed again. What remains in the second row is probably two of three
coordinators pausing together; the check's interval is now random, so that one large request does not align them. A pair of runs in which only a
coordinator of screens paused missed in the same two episodes, in both runs at once, when other work loaded the machine, and at no other time.

The first row found a bug. A root refreshed only the coordinators that it had skipped, so it kept a substitute's report of a stall or a drain for ever. Once all
had sent one, every part stayed on the paused coordinator. `PartRouter` now refreshes all of them when its choice is unusable.
