# Batches that follow spare time

**Problem.** On the fleet at the brief's load, a screen took 31 ms at p50 and 72 at p99, against a limit of about 6 with that day's round trip of 2 ms. The machines were 72% idle.
From a screen's arrival, on average, its write left at 12.5 ms, and it was pinned at 19.5, joined at 20.4, stored at 20.8 and answered at 26.9. A join task carried 9.7 rows, so most of a row's 13 ms there was its neighbours' CPU time.

**Cause.** The [earlier rule](batch-timers.md) gave messages one core for the whole cluster, which aimed at 450 µs for each scan. With 400 replicas that is no budget, so every timer ran at its limit, whatever the idle time.
Writes and pins also waited for 80% and 60% of the mean join latency, which long batches and every stall had raised.

## The trade

A group gets 200 screens a second, and a write is four exchanges and four syncs. No interval gives both short waits and few packets: most of the CPU time is already spent at 8 ms.
So the design spends idle CPU time on purpose, and must stop before anything else needs it.

Unless stated otherwise, figures are simulated with `--costs fleet` and one seed. *Cell* is `peak-cell` at 4,000 scans/s with a round trip of 2.5 ms and only its random faults.
*Stalls* adds pauses of 2 to 20 ms for 5% of every process's time. The simulated cell reproduces the fleet's stages: 11.5, 10.6, 15.5, 19.6 and 21.8 ms, with a pin that needs no relay.

| Budget for the messages to one replica, in cores | Cell: p50, p99, ms | Engine µs for each scan | Packets/s |
| --- | --- | --- | --- |
| 0.5.0 | 25.5, 40.7 | 856 | 12,600 |
| 0.5 − load | 13.9, 24.3 | 1,524 | 21,400 |
| 4 × (0.5 − load) | 12.3, 24.7 | 1,693 | 23,800 |
| 0.65 − load | 10.9, 18.0 | 1,979 | 27,500 |
| 3 × (0.65 − load) | 9.9, 18.0 | 2,170 | 31,200 |

The rule is 1.5 × the least of 0.6 − the loop's load, and 0.45 − the utilization of its workers or replicas, on top of the rows' share as before.

- **The loop's load alone would make the peak pay.** At 160,000 scans/s a real coordinator uses only 0.36 core. Its join workers are 59% busy then, and 18% at the brief's load, so they mark the peak.
- **The load is `LoadMeter`'s,** which rises with stalls. That makes a starved machine count as full, with no file of the operating system.
- **The balancer must not see that load.** Every loop would report about 0.55, no loop would be calm, and a hot one could shed no group. The pacer estimates it from its message rate, and `LoadMeter` subtracts it.

## Each change by itself

| Change | Workload | Before | After |
| --- | --- | --- | --- |
| The budget, with the timers below | Cell with stalls: screens' p50, p99; sweeps' p50; µs | 27.2, 50.4; 48; 852 | 11.9, 32.4; 28; 1,900 |
| | Cell at 8,000 scans/s | 23.6, 35.6; 43; 602 | 15.4, 26.3; 30; 983 |
| | Cell at 16,000, the peak | 27.8, 40.9; 43; 471 | 28.6, 42.5; 45; 465 |
| | `rack-stampede` for 8 s, without reuse, calibrated costs | 27.6, 104; 93; 675 | 27.5, 88; 89; 673 |
| | `hot-spots`, likewise | 20.4, 65; 109; 859 | 20.6, 64; 105; 860 |
| Writes wait for the difference of the median join and write latencies, instead of not at all | `screens-only`, calibrated costs | 11.7, 24.0 | 10.9, 23.2 |
| For 1.5 times that difference | The same, where 0.5.0 has 10.8 and 22.6 | 10.7, 24.2 | 10.2, 21.4 |
| Replicas report their utilization | Cell with intake nodes of 0.1 core: share of that quota; p50 | 80%; 11.1 | 55%; 16.9 |
| A coordinator's spare time is relative to its quota | Cell with stalls and coordinators of 0.5 core: the same | 98%; 13.5 | 60%; 26.7 |

The last two cost latency in the simulator, whose quota period is 10 ms. They were kept because a container's usual period is 100 ms, and a process at its quota then stalls for tens of milliseconds.
With three times as many coordinators of half a core, as in the fleet's variant, the cell with stalls has 15.4 and 33.8 ms.

At most two writes are in flight at the median write latency, so slow or distant replicas get fewer. Its gain was not measured by itself. A store of 512 scans or more no longer waits, because busy replicas would otherwise slow a bulk import.

**On shared machines.** The cell's 85 nodes ran on six simulated hosts, from which the hypervisor took 3 to 35%. Cells are the screens' p50 and p99 in ms, and the engine's µs.

| Cores of a host | No spare time is used | Spare time is used |
| --- | --- | --- |
| 8, as in the fleet | 30.3, 65; 821 | 12.7, 47; 1,723 |
| 3 | 30.7, 68; 822 | 14.3, 49; 1,600 |
| 2 | 36.5, 91; 832 | 22.4, 75; 1,261 |

One real run of 35 processes had a machine that others had filled: threads waited for a core 58% of the time, and the hypervisor took 15%. Each replica then got 45 writes a second, so that machine did count as full. Its latencies mean nothing.

## On the fleet

Commit daf0ab62 had all of the above, and that day's changes to pins, sweeps and clients, so these runs do not separate their gains. Each row is one run. The machines differed: the hypervisor took 7% and 13% at the brief's load.

| Load | Release | Screens: p50, p99, ms | Write sent, joined, stored, pinned, answered, ms | Engine µs for each scan | Packets/s |
| --- | --- | --- | --- | --- | --- |
| 40,000 scans/s | 0.5.0 | 30.9, 71.7 | 12.5, 20.4, 20.8, 19.5, 26.9 | 796 | 116,000 |
| | daf0ab62 | 15.3, 62.0 | 1.5, 6.2, 7.6, 11.5, 12.4 | 2,044 | 321,000 |
| 160,000 | 0.5.0 | 37.3, 94.8 | | | |
| | daf0ab62 | 29.3, 88.1 | | | |

**Writes and joins were then too eager.** They took 57,000 and 37,000 exchanges a second, nearly one join task for each row, and then waited 4 to 5 ms for the pin, whose rounds are paced for the catalog's sake.
The simulated cell had hidden that: its five coordinators pin without pacing, and its costs gave them less spare time than real ones have.

These runs are `larkspur` at full size for 1.2 to 1.5 s, simulated with calibrated costs, a round trip of 2 ms, and 56 hosts that lose 3 to 25%. Pin rounds became more frequent between the two halves, from every 8.3 ms to every 6.25.

| Variant | p50, p99, ms | Writes/s | Join tasks/s | Engine µs for each scan |
| --- | --- | --- | --- | --- |
| As on the fleet, with the pin's later corrections | 10.7, 34.0 | 62,900 | 28,800 | 1,549 |
| A batch of rows runs for twice the time by which joins end before the pin | 10.6, 34.0 | 62,700 | 21,200 | 1,456 |
| That, and writes wait for 1.5 times their own such time | 11.1, 34.3 | 54,600 | 20,200 | 1,366 |
| **Writes and rows leave with the pin round, and a batch runs for the mean wait for it** | 9.8, 31.7 | 44,200 | 18,900 | 1,295 |

Independent timers make a screen wait for the worst of three. With one departure it waits once, so the same latency takes fewer messages.

## What stands in the way

- **The p99 of 50 ms.** In the slowest 1% of the fleet's screens, 52 of 86 ms passed outside the coordinator that answered: on paused coordinators before the client's hedge, and on stalled load machines. That coordinator's own p99 was 35.5 ms.
- **CPU time.** A write costs a replica about 0.66 ms, and a group's screens come 5 ms apart. By arithmetic, writing with every second round would save a further fifth of the engine's time, and add 3 ms at p50 and 6 at p99. It was not built.
- **`screens-only`** keeps its workers 88% busy, so it has no spare time, and its [earlier limit](screen-window.md#what-remains) stands.

## Rejected

| Option | Result |
| --- | --- |
| A screen's batch runs for at least two round trips, so that fewer are split | Half as many join tasks and 6% less CPU time, but joins ended at 10.6 ms instead of 6.9, and at the peak at 27 instead of 21 |
| A late task of a screen is duplicated after its mean latency, while workers are idle | On hosts of 8 cores, p99 fell from 46.5 to 43.9 ms. The tail is the stalls of the coordinator itself, and such copies would spread a harmful row |
| A probe may go unanswered for 1 ms instead of 10 | 46.2 ms |
| A write goes to three replicas at once, and to the fourth every 25 ms | Not built. By arithmetic it saves 17% of the writes, and makes every screen wait for the slowest of three on machines that stall |
| A timer for each group | Not built. By arithmetic, at 125 writes a second a screen waits 2.7 ms, against 2.3 with the shared timer |
| Other pacing of the replicas' commits | Not needed. The token bucket delays no write of a group's only home, and its cost follows the writer's interval |
| A decision spool that answers wait less for | Not needed. An answer waits for no sync of it |

## Wrong guesses

- **That the pacer knew when a write leaves.** Sweeps' reads move it forward, so at the peak its latency seemed to be 1.7 ms instead of 7, and that lengthened the next interval. The `write_sent` stage had the same error.
- **That shorter queries could not affect stall detection.** See [the bug](../bugs/idle-loop-hides-stalls.md).
