# Overload at a coordinator

## Problem

A full event loop answered everything late and refused almost nothing: `InputShedder` acts only on a request that has waited about a fifth of its deadline, for 250 ms. By then clients had hedged, and taken the loop for silent.
Both sent screens, with their groups' writes, to other loops. Those filled up too, and each group ended up on every loop.

## Design

- `OverloadController` raises the share of refused queries while the loop is full and its ticks are late. Sweeps go first, by a hash of their id, because one refused part ends a sweep.
- Each reply has the median load of all loops. A client had taken a loop that it had not heard from for an idle one, so every hedge was allowed.
- A busy loop's screens are hedged only to a calm loop.
- A responsive loop loses one screen at a time to a hedge, until a copy wins. It sends its status while a pin is late. On `peak-cell`, a pin delay of 40 to 70 ms had made clients hedge every running screen, which doubled the joins.
  Hedging only from silent loops is simpler, but never leaves one that reports progress and is slow. This change has a scripted test and no measurement of its own.

A loop of its own for relayed pins was not built. A relayed pin still waits for two iterations of its relay, which the controller keeps near 10 ms each.

## Measurements

Simulated `coordinators-half-dead-quiet` at a third of its size, with 16 coordinators, `--costs high` and no reuse, one seed. Cells are missed screens; missed sweeps.

| Dead | Span after the loss | Homes alone | Controller and median load | And hedges only to calm loops |
| --- | --- | --- | --- | --- |
| 10 | First second | | 2.5%; 50% | 0.17%; 32% |
| 10 | Later | | 0; 0 | 0; 0 |
| 11 | First second | 57%; 94% | 10%; 62% | 6.7%; 65% |
| 11 | Later | 42%; 71% | 0.83%; 35% | 0; 26% |
| 13 | Later | | 1.2%; 78% | 1.2%; 75% |
| 14 | Later | | | 27%; 100% |

After the first second, every missed sweep was a refusal, and so were 88% of the missed screens with 14 dead. With 13 dead, most missed screens waited for a pin: a coordinator whose one live relay was late moved on to two dead ones. It now stays with the relay that answers first.

The cost is sweeps that could have finished late but in time. With three coordinators slowed sixfold, screens' misses fell from 2.2% to 0.03%, and sweeps' rose from 20% to 67%.

### Real processes

One run each on 32 cores, with `cgroup` limits, no reuse, shortened warm-ups and no run of the earlier code beside them. They precede the change to one hedge at a time. None had a violation.

| Workload | Screens; sweeps missed | Note |
| --- | --- | --- |
| `coordinator-loss`, 45 s | 1.15%; 3.0% | All in the 2 s after the first loss, mostly waiting for a pin. None after the second loss, which leaves 5 of 16 |
| `overload`, in its burst | 2.0%; 84% | Every error was prompt, and nothing missed after the burst |
| `rack-stampede` over plain HTTP, 62 s | 9.1%; 91% | Nodes and load used 27 cores, and queries missed from the first second, before any fault |

A report of P6 violations on `screens-only` at 20,000 scans/s, on contended cores, did not recur. Two runs of the earlier code on four and two cores missed 90% and 99.6% of their screens, with the load generator 400 and 750 ms late, and had no violation.

## What failed

- **Keeping parts off loops above a load of 0.9.** On `sweep-rate-500`, whose loops are 0.72 busy, the parts of a paused loop then had nowhere to go, and 1% of sweeps missed. Parts now avoid only a loop that sheds.
- **Counting every lost connection as a failed attempt.** When half of the coordinators die at once, a screen's three attempts can all leave before the client has seen the disconnects.

## Overload that feeds itself

On the fleet, a short stall of all coordinators at the first rule change was followed by 2 s of backlog. Two amplifiers showed in the simulator.

| Cause | Change | Run | Before | After |
| --- | --- | --- | --- | --- |
| A sweep's cost arrives some windows after its admission, so the refused share overshot into the screens | Screens are refused four windows later | Three coordinators slowed sevenfold, six seeds, after the first second: screens; sweeps missed | 74; 332 | 2; 307 |
| The median load is 200 to 500 ms old, so clients took every unheard loop for calm, and hedged to up to three of them | An unheard loop gets a ping and one hedge, and the rest wait for its status | 14 coordinators slowed threefold for 0.6 s, one seed: hedges; screens missed | 4,248; 2,953 | 1,312; 2,138 |

Without any hedge of a screen, the second run missed 1,304. The second change delays a failover by up to 8 ms: beside one oversubscribed rack, 1 of 134,470 screens missed instead of none.

Two guesses were wrong. A pause of all catalog replicas for 130 ms makes every coordinator report a stall, but hiding that from callers changed nothing: 19 screens missed against 20.
And on a small real cluster, the first rule change caused one deoptimization on a coordinator, 46 ms of compilation, and no miss.
