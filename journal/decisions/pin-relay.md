# Pins in a fleet of hundreds of coordinators

[Direct pins](direct-pins.md) have since replaced the levels of this tree.

## Problem

Every coordinator asked three replicas for each round. [With 336 coordinators](fleet-growth.md#pins-grow-with-the-coordinators) they had to space their rounds 67 ms apart,
which set the latency of a screen.

## Options

A replica must be asked after each query arrives: [leases](version-pin.md#read-leases-against-the-quorum-read) need clocks, and caches that answer by themselves break P7. Only
combining requests remains. Coordinators combine them, because they already pin; a relay's work would take a third of an intake node's half core.

These runs are `PinRelayTest`'s fleet on the virtual clock, for 20 s: a round every 7 ms on each coordinator, a round trip of 1 ms, 150 µs of CPU for each end of an exchange, and every node
paused 1% of the time for 100 to 600 ms. Each cell has 50 coordinators, then 336.

| Roots, children, pacing | Requests/s at the replicas | Median wait, ms | p99.9, ms | Busiest coordinator's CPU |
| --- | --- | --- | --- | --- |
| No relays (3 s) | 21,400; overloaded | 1.9; 1,227 | 5.9; 1,486 | 6%; 5% |
| 8, 7, 3 ms, and a relay's own rounds start at once | 10,200; 10,200 | 3.6; 6.4 | 5.6; 9.7 | 32%; 58% |
| 8, 7, 5 ms | 5,100; 5,000 | 5.2; 9.0 | 8.1; 59 | 22%; 32% |
| 16, 4, 5 ms | 12,900; 9,900 | 4.3; 9.3 | 8.1; 70 | 17%; 22% |
| 8, 7, 4 ms | 6,300; 6,300 | 4.7; 8.5 | 6.8; 56 | 24%; 39% |
| **The same, and a hedge allows for the pacing** | 6,300; 6,000 | 4.7; 8.5 | 6.9; 12.0 | 24%; 39% |

In three seeds of the last row, p99.99 was at most 13 and 22 ms, and the longest wait 23 and 36 ms. The wait is thus logarithmic in the fleet, not constant: 4 ms for each level.
A paused relay costs its children one hedge, about 7 to 11 ms. Always asking two relays would hide that, and double their load; it was not built.

The whole engine, in the simulator with random pauses, one short run each:

| Workload | Pin requests/s, relayed ones included | Catalog cores | Coordinator cores | `belt` p50, p99, ms |
| --- | --- | --- | --- | --- |
| `larkspur`, no relays | 12,900 | 2.5 | 22.2 | 16.5, 42.5 |
| `larkspur` | 7,400 | 1.1 | 20.8 | 21.6, 45.2 |
| `larkspur-headroom` | 17,800 | 1.2 | 90.0 | 27.1, 43.7 |

At 50 coordinators the tree is a trade: 5 ms of median latency for 2.8 cores and a tenth of all packets.

## What failed

The hedge delay first came from measured latencies alone. An idle fleet never waits for pacing, so at the start of a burst coordinators took their relays for silent. That was the
p99.9 of 56 to 70 ms; with the pacing of each level as a lower bound, hedges fell from 14,300 to 650.

## The cost of a rule change as coordinators are added

Simulated variants of `larkspur`, 13 s each and one seed, with six changes that reach the workers up to 2 s late. The probes are the excess over a run without changes.

| Coordinators | 12 | 24 | 48 | 96 |
| --- | --- | --- | --- | --- |
| 100 intake nodes and 88 join workers: probes for each worker and change | 4.6 | 7.4 | 8.3 | 7.8 |
| Pin requests a second at all replicas | 3,394 | 5,955 | 6,417 | 6,459 |
| A fleet that grows with them, from 44 to 352 join workers: probes for each worker and change | 5.5 | 6.4 | 8.1 | 8.4 |
| Pin requests a second at all replicas | 4,276 | 5,936 | 5,968 | 5,906 |

Both level off: only the coordinators of a worker's shards probe it, and only the roots of the tree ask the replicas. A change added no pins, and the requests forwarded to the catalog stayed at 87 to 98.
One cost still grows: every node is a witness, so each further coordinator adds about 3.5 packets to a change.

## Roots that are late together

On [real machines](fleet-peak.md#fourth-runs), a rule change made all coordinators busy at once. Missed screens then waited 130 to 190 ms for a pin, on coordinators whose own queue was under 15 ms, while the replicas used a quarter of a core.
That leaves the roots, which are the busiest coordinators. A hedge only went to another root, and any late reply reset the count that leads to the replicas.

| Option | Result |
| --- | --- |
| No relays up to 64 coordinators | Not built. It doubles the replicas' steady load, and a lost zone leaves three of them |
| **A late round of the first level also asks the replicas** | Simulated, with 50 coordinators and each root paused for 70 ms of every 100: the median wait fell from 17 to 7 ms, and p99 from 78 to 20 ms |

That level has at most 56 coordinators, each with one such round at a time, so the replicas' load stays bounded in a larger fleet.
