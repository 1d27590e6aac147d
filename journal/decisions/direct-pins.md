# Pins without relays, where the replicas can carry them

## Problem

`pin` was the largest cause of missed screens on the fleet, and a screen was pinned 19.5 ms after its arrival with a round trip of 2 ms. [The tree](pin-relay.md) had 8 roots, so
50 coordinators needed two levels and 150 three. Each level added a timer, a round trip and another coordinator's event loop. A closed connection to a relay was not noticed,
and the hedge delay, a mean plus four deviations, grew with the stalls that it was meant to avoid.

**Wrong guess: that those misses waited for a relay.** `MissCause` gives overlapping time to the earliest phase, so a stall of the query's own coordinator counts as `pin`.
In the fleet's S1 run, 15 of the 16 sampled `pin` misses were on one coordinator that its clients found silent. In a scaled `coordinators-killed` on 11 busy cores, roots,
which use no relay, waited 100 ms for their pins too. Those misses need a failover and a warm JVM, not a faster pin.

## The limit

A pin needs a message to each of three replicas after its query arrives, and their replies. The fleet's replicas used 187 ms/s for 1,119 requests/s each, so a request costs at most 167 µs.
Five replicas that stay half idle thus serve about 5,000 rounds a second. N coordinators that share them wait N / 10,000 s on average for their next round: 5 ms for 50, 15 ms for 150 and 20 ms for `fleet-3200`.
A relay costs a second round trip and a shorter wait, so direct pins stop paying at about 60 coordinators. Stations do not count: they pin only at a start, a change of their groups and a purge.

## Options

The figures are from `PinRelayTest`'s fleet on the virtual clock: one seed, 4 s, a round trip of 3 ms, 150 µs for each end of an exchange, and 250 pins a second on each of 50 coordinators, 110 on each of 150, and 140 on each of 336.
With stalls, every node is paused a tenth of the time for 4 to 30 ms, and 0.5% for 50 to 600 ms. A wait that overlaps its own coordinator's pause is left out. Cells are the mean, p99 and p99.9 in ms.

| With stalls | 14 coordinators | 50 | 150 | 336 |
| --- | --- | --- | --- | --- |
| 0.5.0 | 7.4, 21, 31 | 11.2, 31, 38 | 14.7, 38, 49 | 17.7, 43, 55 |
| 16 roots at any size, 5,000 rounds/s | | 10.1, 22, 29 | 11.1, 26, 36 | |
| A child that has left all its relays asks only the replicas | | | 27.8, 53, 65 | 69, 114, 125 |
| Every hedge of a child also asks the replicas | | | 11.5, 27, 34 | 46, 95, 106 |
| **Direct up to 64; then 24 roots, and the replicas after a second hedge** | 5.9, 13, 19 | 10.5, 20, 22 | 11.9, 30, 37 | 15.1, 36, 46 |

| Cost | 0.5.0 | Now |
| --- | --- | --- |
| 50 coordinators: busiest replica; busiest coordinator; all coordinators | 24%; 32%; 3.4 cores | 50%; 5%; 2.4 cores |
| 150 coordinators | 23%; 35%; 6.3 cores | 38%; 17%; 5.3 cores |
| 50 coordinators, two replicas dead: p50, ms | 10.1 | 15.2 |
| The same, and each exchange costs twice as much | 12.4 | 24.8 |

At 50 coordinators, 16 roots have the same mean as direct pins. Direct pins were chosen because the model lacks the queue of a busy coordinator's loop, which a relayed pin passes twice.
The rejected rows were variants of the working tree, and were not committed. Two relays for every round, and replicas as relays, were counted but not built: the first doubles the roots' load, and the second saves 1 ms at 150 coordinators.

## Each change

| Change | Gain |
| --- | --- |
| A closed connection to a replica or relay starts the next request at once | One hedge delay, 3 to 15 ms |
| The hedge delay follows the latency's lower quartile. A substitute's latency counts from its own request | With all roots paused 70% of the time, the longest wait was 83 ms with a median, and is under 40 ms |
| Callers join a paced round until it starts, instead of waiting for the batch timer and then for the pacing | Simulated `larkspur` with stalls: pinned after 14.8 ms instead of 16.8. Other changes landed between the two runs |
| The roots' interval grows with the disconnected replicas, and a returned replica takes its share again | With two replicas dead, the busiest is 42% busy instead of 66%, and the median wait is 2.5 ms longer |

## The fleet, and a larger budget

The tables above are of "Pin at the replicas from up to 64 coordinators, and through one relay above that". On the fleet, that commit and the shorter batches took the pin from 19.5 to 11.5 ms, and `pin` misses from 20 to 1, on other machines.
But the join now ended after 6.2 ms and the write after 7.6, so the pin was the critical path.

**Wrong guess: 167 µs for a request.** The replicas' loops used 274 ms/s for 2,950 requests/s each, so a further request costs 47 µs, and the rest is other work and wake-ups.
The budget is now 8,000 rounds a second, and 5,000 of them go to the roots where there are relays. At the model's 150 µs that saturates three replicas, and the longest wait of `PinRelayTest` rose to 87 ms.
A root therefore also waits for its last round's answer, for up to three intervals, which bounds each replica's queue to about one request from each root.

| With stalls | 14 coordinators | 50 | 150 | 336 | 50, at 50 µs | 50, two replicas dead, at 300 µs: p50 |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000 rounds/s | 5.9, 13, 19 | 10.5, 20, 22 | 11.9, 30, 37 | 15.1, 36, 46 | | 25 |
| **8,000** | 4.5, 11, 19 | 9.1, 20, 25 | 10.8, 27, 34 | 16.4, 47, 60 | 7.2, 16, 19 | 26 |
| 10,000, of which 8,500 for the roots of relays | | 9.9, 22, 26 | 11.1, 26, 34 | 21.5, 48, 57 | 6.8, 15, 19 | 32 |

In simulated `larkspur` with stalls, the larger budget took the pin from 14.8 to 13.1 ms, and the screens' median from 18.6 to 17.0; other changes landed between the runs. `fleet-3200` missed none of 120,265 screens.
At 336 coordinators the tail is now that of 0.5.0. What remains at 50 is a mean wait of 3.1 ms for the next round. Replicas that report their load could shorten it on fast machines; that was not built.

## What failed

- **An unlimited fallback is metastable.** One late replica makes every relay late, all children then ask the replicas, and that keeps the relays late. A child now pauses for three times its last direct round's latency.
- A child's direct round outlived the relay's answer. After an outage, the retries of 311 children reached the replicas in one millisecond, and delayed every pin by 60 ms. It is now cancelled.
- Pacing by the lower quartile of the latency reacted too little, and pacing by the last round's latency made a coordinator's own stall delay its next round: p99.9 rose from 22 to 34 ms.
- Cheaper requests were not achieved. Replicas run C1, but AES-GCM takes only 4.0 µs for such a record there, against 1.4 with C2. A cell with C2 on the replicas saturated its three cores, and showed nothing.

## Rule changes and purges

In a simulated cell with stalls and a rule change every second, no screen of 79,710 missed, and p99.9 rose from 69 to 87 ms. On real processes, the slowest screen after each of four changes took 46, 67, 47 and 34 ms,
against about 12 in other seconds. `VersionSwitch` is unchanged, because the simulator shows no burst in it; the real ones were not traced. The fleet's misses at a change were screens whose first attempt had already taken 110 to 140 ms when the client reran them for the newer version.

A purge pins once for each expired segment of 4 MiB, and at most once a second on each node. By calculation that is some tens of rounds a second for `larkspur`, so it is unchanged.
