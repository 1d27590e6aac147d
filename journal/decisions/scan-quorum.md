# The scan quorum

## Problem

N replicas hold a scan, W of them confirm a write, and a sweep reads R. No scheduler can answer a sweep while more than N − R replicas of
one of its groups are slow, or confirm a write while more than N − W are. Larger quorums lower those floors and cost packets.

## Options

Commit 71cbfdd has all of them, behind the system property `shunt.experiment`.

| Option | How it works |
| --- | --- |
| **4, 3, 2** | The default |
| 5, 3, 3 | Reads and writes both survive two slow replicas |
| 3, 2, 2 | Both survive one |
| 3, 2, 2 with sealed windows | Every 250 ms, a replica and one peer fence the scans older than 400 ms and compare key sums, and the replica copies what it lacks. It can then serve that window alone. A later write into a fenced window needs all three replicas. The experiment's fence is not durable, so it ran without restarts |

## Results

Simulator, seeds 1 to 3, 3 s of warm-up. Latencies are those of the worst run. No run violated a promise, and no screen missed, of 225,113 on
`fanout-tail` and 390,367 on `rack-stampede`.

| Variant | Made with |
| --- | --- |
| `fanout-tail` | `--set duration_s=50`; 10,528 sweeps |
| The same, lagged | Also `--set 'queries[1].lag_ms=2000'`, so that the windows are sealed |
| `rack-stampede` | `--set duration_s=40 --set 'faults[3].at_s=2' --set 'faults[4].at_s=22' --set 'faults[5]=null'`: a slow rack, then a flapping one; 6,019 sweeps |

| Variant | Quorum | Missed sweeps of each seed | `sweep` p99, ms | `belt` p99, ms | Unconfirmed stores | CPU per scan, µs | Packets/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `fanout-tail` | **4, 3, 2** | 0, 0, 0 | 139 | 55 | 0.020% | 4,337 | 32,800 |
| | 5, 3, 3 | 0, 0, 0 | 208 | 94 | 0 | 5,178 | 45,200 |
| | 3, 2, 2 | 3, 0, 3 | 243 | 95 | 0.011% | 5,009 | 44,700 |
| | Sealed | 0, 1, 2 | 232 | 96 | 0.012% | 5,158 | 46,500 |
| Lagged | **4, 3, 2** | 0, 0, 0 | 144 | 57 | 0.020% | 4,370 | 32,800 |
| | 3, 2, 2 | 1, 0, 2 | 244 | 96 | 0.011% | 5,072 | 44,900 |
| | Sealed | 0, 0, 0 | 127 | 40 | 0.009% | 3,971 | 27,300 |
| `rack-stampede` | **4, 3, 2** | 0, 0, 0 | 333 | 108 | 0.152% | 2,999 | 26,100 |
| | 5, 3, 3 | 0, 0, 0 | 349 | 79 | 0 | 3,008 | 25,400 |
| | 3, 2, 2 | 0, 9, 0 | 343 | 90 | 0.030% | 3,073 | 28,500 |
| | Sealed | 0, 7, 0 | 337 | 90 | 0.028% | 3,085 | 28,900 |

## Decision

4, 3, 2 stays. Each alternative clearly loses on `fanout-tail`, so none ran on real processes.

- **Wrong guess: that three replicas would be the cheapest.** A group holds as many stations as it has replicas, so a sweep of 200 stations
  reads R / N × 200 replicas: 100 with 4, 3, 2, against 120 and 134. Those reads outweigh one more copy of each batched write, and they
  load the coordinators, which is why screens slow down too.
- **Seals help only sweeps that look back.** There they win, by 9% of the CPU. A window that ends at the query's start is never sealed, and keeps
  the floor of 3, 2, 2. The misses that I inspected on `rack-stampede` had a paused rack and further slow intake nodes at once.
  Seals also make a scanner's backlog depend on every replica.
- **5, 3, 3 is the choice for narrow sweeps and rack outages.** On `rack-stampede` it costs the same, and confirms every store while a rack
  flaps. It needs a quarter more disk. `cluster init --quorum 5,3,3` selects it.
