# The peer stack

**Problem.** Shunt's cost and miss rate mean little without the system that a capable team would build instead. `shunt-peer` is that
system: grpc-java 1.85 and event-ruler 2.1, under the same launcher, load generator, checker and report.

## Design

| Part | Choice |
| --- | --- |
| Threads | gRPC runs on one event loop in each process, with direct executors and fixed 16 MiB flow-control windows |
| Screens | The client gathers them for 20 ms into one call. A busy coordinator gathers calls for 12 ms into one write and one join |
| Joins | Chunks of 8 ms of CPU, on a channel with gRPC's least-request balancer, outlier detection and hedging policy. Workers run screens first, in slices of 1 ms, and drop cancelled calls |
| Overload | The client sends at most 1.3 times as many sweeps as were recently answered. A coordinator with 8 open calls of screens refuses hedged ones |
| Start | 15 s of closed-loop traffic through the cluster, before the first rule version is acknowledged |
| Store | Shunt's `QuorumWriter` and `ScanReplica`, over one bidirectional stream for each pair of nodes |
| Reads | A hedging policy cannot ask for distinct backends, so the coordinator reads the two least busy replicas, and the others after a delay. One replica scores its rows |
| Matching | One machine holds all versions. A text becomes a value for each token, and a phrase a prefix |

## Where it does less

- **No catalog.** The client that changes rules holds them in memory. It sends a version to every worker, and then to every coordinator, so one dead node blocks all changes. The catalog processes idle.
- **No pin.** A coordinator uses the newest version that it was told of. P1 and P3 held in every run, but the checker found 88 and 203 violations of P4 in two runs with one or two rule changes. P2 and P7 do not apply.
- **No decision log, tokens, TLS, admission by deadline, traces, membership changes or limits on input.** An invalid scan fails its whole batch. An unconfirmed write is not resent.
- **Queries.** A screen does not merge repeated scans. A sweep needs its stations, lists every row, and is one message. There is no store without screening, and only one scorer.
- **Rules.** It refuses `missing` with several fields, or with `shipper`, `consignee` or `scanner`. event-ruler cannot hold a rule that has only `min_score`. Punctuation always separates tokens, so `A.B.C.` does not match `ABC`. The generated catalogs have none of these cases.

Its nodes have no AOT cache. They get Shunt's JVM flags, which include the serial collector and, within one core, only the C1 compiler. Only the heap sizes are its own.

## Tuning

### Method

An idle virtual machine with 32 vCPUs (AMD EPYC) ran two settings alternately, three times each, with seeds 1, 2 and 3. Cells list the runs in that order. Each pair had a new machine.
Two runs are thus exactly comparable only within a pair. The load generator had `SHUNT_JAVA_OPTS='-Xms6g -XX:SoftMaxHeapSize=4g -XX:+AlwaysPreTouch'` from setting C on.
Every violation that the reports list is of P4.

| Setting | Change |
| --- | --- |
| A | The first guesses, and 12 s of closed-loop warm-up. Batches of 1 ms (client) and 4 ms (coordinator). Hedges after 70 and 200 ms (client: screen, sweep), 30 and 80 ms (join: screen, sweep) and 30 ms (read). 3 attempts, 3 choices, chunks of 8 ms, Shunt's heaps |
| B | A with batches of 12 and 12 ms, client hedges after 90 ms and none for sweeps, join hedges after 40 and 120 ms, 5 attempts, 10 choices, and a young generation of 96 MiB |
| C | B with a client batch of 20 ms, read hedges after 60 ms that also score, a bit set as the phrase filter, huge pages, a young generation of 48 MiB, and 15 s of warm-up. The shared store began to commit 50 times a second |
| D | C with the sweep throttle at 130% |
| E | D with outlier detection: a backend or replica that loses to a hedge is avoided for 4 s |
| F | E with hedges after 60 ms (client), 85 ms (sweep join) and 40 ms (read), and the throttle at 118% |
| G | F with sweep joins hedged after 140 ms, and the throttle at 135% |
| H | G without batching in coordinators |
| I | H where coordinators and workers with 4 open calls of screens refuse hedges, and pools below 8 backends eject none |
| J | I with a young generation of 160 MiB |

### `engine-overhead`

11 s with one rule change, after 6 s (A, B), 8 s (G, H) or 12 s (I, J) of `warmup_s`. Much compilation falls into so short a run, so the costs are upper bounds.

| Pair | Setting | Thousand scans/s | µs for each scan | `belt` missed |
| --- | --- | --- | --- | --- |
| 1 | A | 120, 120, 120 | 89.6, 80.0, 79.5 | 1.29%, 0.002%, 0 |
| 1 | B | 120, 120, 120 | 70.2, 68.9, 67.6 | 0, 0, 0.001% |
| 2 | G | 120, 180, 240 | 61.2, collapsed, collapsed | 0.007%, 83%, 95% |
| 2 | H | 120, 180, 240 | 62.5, collapsed, collapsed | 0.003%, 93%, 90% |
| 3 | I | 120, 150, 180 | 69.1, 61.5, 61.1 | 0, 0.15%, 0.34% |
| 3 | J | 120, 150, 180 | 57.6, 53.5, 53.9 | 0, 0.06%, 0.04% |

- No sweep missed at 120,000 or 150,000 scans/s. J's 57.6 µs are 13.7 in coordinators, 15.8 in intake nodes and 28.1 in rule workers.
- **The highest rate with at most 0.01% misses lies between 120,000 and 150,000 scans/s.** Above it, J misses only in the last two seconds, around the rule change. The load generator lagged there by 39 ms at p99.9, so this limit may be the harness's.
- In a collapse, hedges saturate the coordinators, which causes more hedges. Settings I and J did not collapse at 180,000 scans/s; they also had 4 s more of warm-up.
- Matching takes 81% of a rule worker's samples, and event-ruler alone 57%. In a loop on one thread, decoding and matching took 6 µs for each scan; we assume that cache misses make up the difference.
- Without the warm-up, one of two runs at 120,000 scans/s missed 98.7% and never recovered; the other missed nearly everything for 18 s. Those ran on a busy machine.
- Dropping the text values whose first two tokens start no phrase, before event-ruler sees them, had earlier taken the workers from 54 to 31 µs.

### `rack-stampede`

With `--cpu-limits cgroup`, 7 s of `warmup_s` and 28 s: 10 s of the random faults only, two pauses of rack 3, and rack 1 slowed for the last 8 s. There is no ramp.

| Pair | Setting | `belt` missed | `sweep` missed | `sweep`, first 10 s | `sweep`, pauses | `sweep`, slow rack |
| --- | --- | --- | --- | --- | --- | --- |
| Busy machine | B | 1.59% | 61% | 55% | 50% | 90% |
| 4 | C | 0.52%, 1.02%, 0.73% | 20%, 26%, 22% | 0.3% | 11% | 68% |
| 4 | D | 0.62%, 0.71%, 0.62% | 19%, 24%, 17% | 0.7% | 10% | 59% |
| 5 | E | 0.40%, 0.58%, 0.45% | 15%, 15%, 11% | 0.6% | 8% | 39% |
| 5 | F | 0.32%, 0.55%, 0.23% | 23%, 29%, 17% | 0.4% | 20% | 59% |
| 6, cut to 17 s | E | 0.95%, 1.24%, 0.83% | 24%, 31%, 23% | | 7% | 59% |
| 6, cut to 17 s | J | 0.82%, 15.8%, 2.30% | 60%, 56%, 50% | | 33% | 87% |
| Busy machine | I, seeds 2 and 3 | 1.96%, 14.0% | 60%, 60% | 35% | 59% | 94% |

- E uses 17 to 18 cores, with a work ratio of 1.00 to 1.02. With a slow rack its join workers have 12.3 cores for a demand of about 11, which least-request balancing from 24 separate coordinators cannot fill.
- Its unconfirmed store rate is 4%, 21% and 9%. All screens of a batch share one write, so one slow replica group leaves all unconfirmed.
- **The best setting for `engine-overhead`, J, is the worst here.** The cause was not isolated. We suspect two. A healthy worker that refuses a hedge leaves the chunk on the slow one, and the client's hedge after 60 ms then repeats the whole batch.
  And the first touch of 99 large young generations falls into the run: the hypervisor stole 8 to 40 s from J, and at most 4 s from E.

### What a queueing model ruled out

A throwaway model of the join workers alone, with a slow rack and no throttle, compared about 360 settings. It missed 53% to 60% of the sweeps at best with first-in, first-out queues, near the 68% of C.

| Option | Result in the model |
| --- | --- |
| Chunks of 2, 4, 8 or 16 ms | 4 and 8 were the best, and alike |
| Workers that reject above a queue of 8 or 20 ms | At least 64% missed |
| Earliest deadline first | At least 81% missed |
| Hedged attempts first, or latest deadline first | No gain |
| A random priority for each sweep | 35% missed, but 5% or more without faults. It suggested the throttle |
| 5 attempts instead of 3 | `belt` misses fell from about 1% to about 0.1% or less, with screen hedges after 30 to 35 ms |

gRPC's own `retryThrottling` was not tried: it counts failures, and a backlog causes none before the deadline. Other collectors, and the C2 compiler within one core, were not tried either.

## Choice

The defaults are E, with the two parts of I that should not act on `rack-stampede`: small pools eject no backend, and only coordinators refuse hedges, from 8 open calls.
**This exact combination has not been timed.** Its nearest measured settings are E on `rack-stampede`, and B and G on `engine-overhead` (61 to 70 µs).
For the peer's lowest measured cost on `engine-overhead`, which a claim about CPU should also face, add most of J:

```sh
SHUNT_NODE_JAVA_OPTS='-Xmn160m -Xms480m' SHUNT_PEER_TUNING=coordinator_batch_ms=0,client_screen_hedge_ms=60,hedge_limit_calls=4 \
  bin/peer-bench --workload workloads/engine-overhead.json --set scans.rate_per_s=120000 --report peer.json
```

[The figures of 0.5.0](release-0.5-figures.md#peers) have the comparison with Shunt.

## Shedding at the coordinators, and scorers that block

With hundreds of clients, each sends a sweep every few seconds, so its throttle hardly acts. Workers now report how long their oldest sweep chunk has waited, and
a coordinator refuses sweeps while the mean is above a limit. Each row is two runs on its own 8-vCPU guest, with and without the clients' throttle: 10 workers of
a quarter core, 80 clients, 1,050 scans/s, chunks of 4 ms, and one rack of five slow for 20 of 28 s.

| `shed_wait_ms` | Screens missed, of 14,850 | Sweeps missed, of 1,141 |
| --- | --- | --- |
| 30 | 242, 205 | 660, 666 |
| **60** | 334, 272 | 677, 644 |
| 100 | 541, 644 | 728, 861 |
| 160 | 331, 368 | 645, 675 |
| None | 478, 416 | 857, 817 |

The guests differed as much as the limits did; the one with 100 used 10% more CPU time. 60 was chosen over 30 because it leaves more room for short bursts.

A stand-in with `score_wait_us` runs on 32 threads, which were not tuned. Any other runs on the event loop, where a poison row stalls the worker. A scorer's
exception is `UNAVAILABLE`, which the hedging policy retries at once. There is no quarantine, so a poison row fails its whole batch of screens.

## On a small cell

`peak-cell` was cut to 4 intake nodes, 6 rule workers, 2 coordinators and 4 clients at 500 scans/s, with sweeps of 2 stations. Every node but the catalog replica paused 1.5% of the time, and one rule worker was ten times slower for 10 of the 25 s.
Each row is one run with seed 1 and `cgroup` limits, on five cores of a shared machine.

| Setting | Screens missed, of 6,272 | Sweeps missed, of 2,553 | Engine µs for each scan |
| --- | --- | --- | --- |
| The defaults | 1 | 18 | 2,355, of which 720 in the compilers |
| C1 only | 0 | 12 | 2,450 |
| That, with batches of 5 and 6 ms, and hedges after 50 ms (client), 25 and 70 ms (join) and 30 ms (read). The host stole 7 s | 8 | 24 | 2,817 |
| Shunt without reuse | 0 | 0 | 1,449 |

The defaults stay: C1 alone costs as much as C2 with its compilation, and earlier hedges did not help.
