# A sweep's chain of waits

## Problem

On the fleet at the brief's load, a sweep of 0.5.0 took 97 ms at the median and 299 at p99, on machines that were 72% idle. It has about 48 parts and 190 reads, and waits for the slowest.
The fastest 90% awaited their reads for 66 ms, the pin for 13, the parts' other steps for 13, and the client's hop for 10. The slowest tenth awaited a read for 212 ms, in 58 of 75 traces on a node with an injected fault.

The limit is three round trips (client, part, read) and the merge, which is about 8 ms with a round trip of 2 ms. [time-profile.md](time-profile.md) counts two more, for the pin and a join.

## Changes

1. **Parts start before the pin,** under the newest pin that the root knows. The sweep's own pin confirms them if it has the same snapshot and topology epoch. Otherwise they are cancelled and start again.
2. **Late first pages are hedged** on the group's other replicas, and the first lists that make a quorum count.
3. **Reads and hedges leave at once** while the batch interval is short. On a busy loop they still share the next write's packets.

**Why the first keeps P3 and P8.** The answer has the version of a pin that began after the sweep arrived, as before. The reads also began after that arrival, under an epoch that this pin shows to be the newest,
so every scan confirmed before the call is on a write quorum of the members that were read. No result, progress or failure of a part is sent before the pin, which also checks the token.
A recall and a repeated call pin first, because a request under an outdated epoch would replace their long-running parts.

## Each change by itself

Simulated with `--costs fleet` and one seed: the 805 nodes of `larkspur` with a lag of 200 ms, a round trip of 3 ms and its random faults, for 393 sweeps. Every node but the coordinators also stalls a tenth of the time, for 4 to 30 ms.
The batch timers are those of 0.5.0. CPU is the coordinators' and intake nodes' busy cores.

| Build | p50, p99 in ms | Slowest read of the median sweep | CPU |
| --- | --- | --- | --- |
| 0.5.0 | 81, 168 | | 26.3 |
| Parts start before the pin | 67, 140 | | 26.2 |
| And hedges that wait for the next write, up to 25 ms | 66, 152 | | 26.2 |
| No hedges, and reads leave at once | 47, 117 | 30 | 30.5 |
| **Hedges and reads leave at once** | 34, 99 | 15 | 32.3 |
| All four replicas are asked at once. Rejected for its cost | 32, 115 | 11 | 39.5 |

Half of that fleet, with a round trip of 2 ms and [batches that follow spare time](spare-time-batching.md), where the coordinators stall too:

| Stalls | Variant | p50, p99 | Task packets a second |
| --- | --- | --- | --- |
| 7% of the time, for 2 to 12 ms | Reads and hedges wait for the interval | 29, 102 | 14,900 |
| | They leave at once | 25, 82 | 21,600 |
| The same, with [raced parts](late-parts.md) | No hedge | 26, 84 | 19,600 |
| | A hedge after 1, 1.25 and 2 times the median | 26, 88; 26, 81; 25, 80 | 21,900; 20,700; 19,900 |
| 5% of the time, for 4 to 40 ms | No hedge | 45, 93 | 19,800 |
| | After 1.25 and 2 times the median | 39, 93; 40, 89 | 20,500; 19,900 |

A hedge gains only where replicas stall for longer than homes do, and an earlier one gains nothing more.

## The fleet

One run each, with all of this release's speed work up to daf0ab62, which hedged after 1.25 times the median. The hypervisor took 7% of the machines in the first run and 13% in the second.

| | Missed, of 15,051 | p50, p99 | Half, 90% and all parts of the median sweep have ended | Half and 90% of its reads | Pages read |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 | 28 | 97, 299 | 43, 57, 85 | 32, 43 | 2.89 million |
| daf0ab62 | 0 | 55, 127 | 11, 21, 49 | 3, 8 | 3.82 million |

Real latencies scatter more than simulated ones, so that ratio added a third to the reads. The shipped one is 2.

## Wrong guesses

- **That the running parts should be rebased** when the pin is newer. That keeps their reads, but bypasses the rebase of the cache, which later sweeps need. Five tests of reuse showed it.
- **That a part's refusal could end the sweep before its pin.** Without a catalog majority the caller then got 504 instead of 503.
- **That a fast replica's partial page should end hedging.** The sweep then waited 100 ms for the other list. The surplus lists are now paused instead.
- **That the root's and the homes' CPU time matters.** In a profile of the simulator, which runs the production classes without the transport, a root takes about 1 ms for a sweep and a home 65 µs for a part.
  Digests in place of rows, and reads shared among sweeps, were therefore not built.

## What stands in the way

**The slowest home.** The median part ends after 11 ms, and the last after 49. In 383 of 750 traces the last part was a raced copy, and in 303 its machine had stolen time. A home is the only node with its rows' verdicts, so a copy must join them again.

These were simulated on half of the fleet with stalls of 4 to 40 ms, as experiments that were not kept.

| Race | p50, p99 | Work ratio |
| --- | --- | --- |
| As in daf0ab62 | 39, 92 | 0.234 |
| After 1.5 times the median part, at any price | 38, 77 | 0.269 |
| The same, and all coordinators share one cache, which bounds what copied verdicts could gain | 30, 72 | 0.219 |

The next design would send each home's verdicts to its first substitute in the background. It would halve the caches' reach and add a protocol, for at most a quarter of the median.
