# 1,000 machines: pins and wide sweeps

## Problem

`larkspur-headroom` has 1,000 machines and 400,000 scans/s. At first it did not start ([rule-distribution.md](rule-distribution.md)), and then it missed
every query. All figures are from the simulator, with one run each of 0.5 s after 1 s of warm-up: 99,748 screens and 47 sweeps of about 9,000 rows.
The rows are on different commits of one afternoon.

| Coordinators | Change | Screens missed | Sweeps missed | Packets/s |
| --- | --- | --- | --- | --- |
| 336, or 504 | None | All | All | |
| 168 | No pins (the lease experiment) | 39,351 | All | 1.51 million |
| 336 | No pins | 89 | 46 | 1.67 million |
| 336 | A pin round for each 150 µs in the fleet | 99,596 | All | |
| 336 | One for each 200 µs, and rounds share their retries | 1,595 | 44 | 1.75 million |
| 336 | **Also 16 groups read at a time** | 48 | 17 | 0.97 million |
| 336 | Shared retries and a read window, but rounds paced by their measured delay | 69,709 | All | 2.13 million |

## Pins grow with the coordinators

A coordinator is one event loop, so this load needs over 168 of them. Each started 62 rounds a second with 3 requests, and 336 of them thus sent 62,000
requests a second, of which five replicas can serve 33,000. Pacing alone did not end that: each of a coordinator's 8 running rounds retried all five replicas,
which made 27 requests for each round.

Rounds now share their retries, and busy coordinators keep a fixed rate for the whole fleet. With 336 of them that is one round in 67 ms, which sets the median
latency of a screen. Pacing by measured delay failed: a coordinator that lags itself sees the same delay. Not built: a few coordinators that pin on behalf of
the others, which would remove that wait.

## A wide sweep stalled its coordinator

The 270 pages of a sweep arrived together, and took about 100 ms in one iteration. Clients took that for silence, and failed the sweep and all screens over, with too
little time left. The coordinator in turn suspected the workers: 72,000 times a second, against 246 with the window.

| Workload | Groups | Figure | All at once | 16 at a time |
| --- | --- | --- | --- | --- |
| `larkspur-headroom` with sweeps of 1,500 rows | About 130 | Sweeps missed, of 47; p50 | 14; 338 ms | 0; 181 ms |
| `larkspur`, 6 s | About 94 | Screens missed, of 119,541; sweeps, of 616 | 588; 80 | 0; 25 |
| `fanout-tail`, 20 s, three seeds | 50 | `sweep` p99, ms | 147, 141, 130 | 148, 146, 141 |
| `fanout-tail`, 8 s, round trip of 20 ms | 50 | Screens missed, of 12,182; sweeps, of 575 | 472; 37 | 2; 1 |

The window applies above 64 groups, because it raised the tail of `fanout-tail`. The last row suggests that a busy coordinator should use it on narrower sweeps too.
A window that grew while no page arrived was worse on that row, with 23 and 7. None of this ran on real machines.

## The pin collapse

The whole workload on b309c17 missed 15% of its screens and 84% of its sweeps. Each of its four seconds missed 91, 28,485, 79,388 and 13,016 of 200,000 screens, and
small sweeps changed little. Most traces waited for the pin, and the replicas got 21,000 to 23,000 requests a second, against 15,000 without faults.

The pace assumed that five replicas share the load. But coordinators leave a replica that stalls, so after two stalls three replicas get every round, at 150 µs
each. That is 75% at the planned rate, and three things exceeded the plan:

| Cause | Change |
| --- | --- |
| Coordinators with few queries were not paced, and clients divert calls to the 114 spare ones under stress | All are paced once the fleet's interval exceeds the batch interval |
| Each coordinator asked all five replicas every 200 ms to renew the handover, which was a third of its rounds | The interval grows with the fleet |
| A request that a saturated replica had not answered was repeated after 8 to 50 ms, which sustained the saturation | It is repeated after 100 ms, or after a disconnect |

The three were not separated, and the leader's announcements, the other suspect, were not changed: the replicas' CPU time was almost entirely explained by the pins.

## Wide sweeps

A sweep of 9,000 rows took about 350 ms, because all its rows passed through one event loop. The client now [splits it](real-machines.md#splitting-a-sweep-and-joining-ahead-of-the-pin)
into about nine parts. A digest from the second replica was not needed. The read window remains for sweeps that are not split.

One run each of the whole workload:

| Change, on top of the row above | Screens missed, of 800,371 | `belt` p50, p99, ms | Sweeps missed, of 390 | `sweep` p50, ms | Pin requests/s |
| --- | --- | --- | --- | --- | --- |
| b309c17 | 15.1% | p99 280 | 84% | | 21,000 |
| The three changes to pins, split sweeps, and three [planner changes](real-machines.md#splitting-a-sweep-and-joining-ahead-of-the-pin) that were then dropped | 421 | 69, 148 | 6 | 196 | |
| Joins ahead of the pin, after 50 ms with spare capacity | 39 | 50, 123 | 1 | 160 | |
| e95ce1d, with many other changes | 24 | 50, 119 | 1 | 152 | 17,100 |

## Open

A screen still waits up to 67 ms for its coordinator's next pin round, so the `belt` p99 cannot reach 50 ms, and a screen with a deadline of 150 ms has little time for a failover.
Relaying pins through 42 of the coordinators was estimated at 20 ms plus the relay's own stalls, and was not built. [A tree of relays](pin-relay.md) was built later.

## 805 processes on one machine

Commit bc606db ran `larkspur` with `throttle` limits on 32 cores, at 2,000 scans/s and 5 sweeps/s, for 70 s with the random faults and one rule change. The machine used 75 GiB, and no promise was violated.

| Role | Cores | Largest process, MiB |
| --- | --- | --- |
| Intake | 5.3 | 135 |
| Rule and mixed | 2.9, of which up to 1.6 are stand-ins | 140 |
| Coordinator | 3.4 | 188 |
| Catalog | 0.7 | 184 |

It missed 364 of 70,306 screens and 2 of 337 sweeps. All those screens fell in the second in which the version became active, when the nodes used 30 cores instead of 12. The likely cause, which was not traced, is the one cost
that still grows with coordinators times workers: each coordinator probes its 175 join workers for the new version. On separate machines that is 25 probes for each worker.
