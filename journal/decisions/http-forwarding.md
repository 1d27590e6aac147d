# Plain HTTP callers

## Problem

A plain HTTP caller picks a random coordinator, so every coordinator wrote to every replica group in every flush: 12,000 write requests a second on `rack-stampede`, against
2,100 with Java callers. One earlier run had missed 1.1% of its screens and 69% of its sweeps, and one through gateways 3.4% of its sweeps.

## Design

- **`ScreenForwarder`** is the Java client inside a coordinator. It routes screens of up to 16 scans, on the node's own connections and under the hash of the caller's token. Forwarding only the write was not
  built: it would leave the pins and the join batches spread over all coordinators.
- **A repeat meets its original** at that coordinator, and takes its result if the repeat's own pin has the same version. It needs the same `Idempotency-Key`. Callers repeat 10 to 30% of their screens.
- **The repeat of a sweep reuses finished parts**, after listing their scans again. A sweep is repeated while its slowest part runs, so the other parts used to run twice.

## Measurements

`rack-stampede`, shortened to 62 s with all three rack faults, on nine eight-core machines: about 201,000 screens and 3,150 sweeps. Faults cover a larger share of this run than of the workload. *Steal* is the cores lost to the
hypervisor, and the misses follow it more closely than they follow the design.

| First machines, commit b6e2596, seed 9301 | Steal | Screens; sweeps missed | Work ratio | Writes/s |
| --- | --- | --- | --- | --- |
| Java | 6.1 | 4; 15 | 1.05 | 2,600 |
| Gateways | 5.9 | 0; 16 | 1.04 | 2,600 |
| HTTP | 6.8 | 298; 193 | 1.17 | 12,800 |
| With forwarding | 4.9 | 144; 124 | 1.17 | 2,900 |
| And a caller that lets its slower attempt finish | 5.8 | 221; 366 | 1.29 | 3,200 |
| And repeats of screens that attach | 4.3 | 135; 193 | 1.28 | |

| Second machines, seeds 9301 to 9303 | Steal | Screens missed | Sweeps missed | Work ratio | Cluster's cores |
| --- | --- | --- | --- | --- | --- |
| Java (dcb8406) | 4.9 | 5 | 0 | 1.04 | 17.5 |
| Gateways | 4.8 | 5 | 0 | 1.04 | |
| HTTP before (4df7420) | 3.9, 2.7, 3.3 | 134, 68, 114 | 22, 17, 30 | 1.13, 1.12, 1.14 | 23.1, 23.3, 24.4 |
| HTTP with all three changes (dcb8406) | 6.6, 3.3, 6.4 | 208, 69, 179 | 74, 1, 55 | 1.12, 1.08, 1.11 | 22.2, 20.6, 22.9 |

The load generator lagged by 10 to 16 ms in both runs with a steal over 6, and in one without forwarding. `fanout-tail` ran for 60 s on 13 machines, and missed none of 90,033 screens and 4,254 sweeps over any interface.
Its sweeps' p99 was 115 ms with Java callers, 105 ms through gateways and 173 ms over HTTP.

**Forwarding has no proven gain in misses.** It missed more in two of three pairs, in which it also had twice the steal, and fewer in the two pairs with about equal steal. It is kept for what does not vary: a fifth of the writes,
two fifths of the pins and 1 to 3 cores less, where the writes would otherwise grow with coordinators times groups. It costs 4 ms of median latency in the calmest pair. The 69% did not recur without it.

## Wrong guesses

- **That gateways are worse than Java callers.** On the same machines they are equal.
- **That closing a lost attempt's connection was harmful**, by its TLS handshakes. It also cancels the duplicate work, which matters more. The benchmark's caller is unchanged.
- **That repeated screens caused the excess work.** Attaching them left the work ratio at 1.28, which led to the finished parts of sweeps.

## What remains

A coordinator spends about 1 ms of CPU on each HTTPS request at these rates, so one that is slowed to a tenth of a core cannot serve its share, and still reports ready. A caller has two attempts, and many traced misses pair such a
coordinator with a paused one. With a fifth of the coordinators failed and the rest paused 0.5% of the time, that is 0.2% of the screens, by calculation. Reporting not ready would reduce it, but could remove
every coordinator in an overload; it was not built.
