# Automatic repair, and the layout for zones

## Problem

Nothing replaced a dead intake node. In `node-loss`, which kills four of ten racks in turn, 0.3.0 missed 41% of the sweeps and left 30% of the stores unconfirmed.

## Who decides that a node has failed

| Option | Outcome |
| --- | --- |
| The leader probes | Not built: a leader with broken links would replace healthy nodes |
| Every coordinator reports every node | Not built: the messages grow with the square of the fleet |
| The coordinators' health from queries | Not built: it reacts to slow nodes, which must start no copy |
| The leader assigns each node to two coordinators, every second | Chosen. Four messages a second for each intake node. An unreachable node moves to other coordinators in each round |

Downtime counts failed rounds instead of elapsed time, so a paused leader adds none. The planner is a pure function of the topology and the
health, and each pending operation is a field of the topology. Resuming after a change of leader therefore needs no code.

Two later changes. The leader sends its repair timers to the other replicas each second, because each election restarted them; a new leader still needs three failed rounds of its own.
And the timers stay at zero while over half of the nodes with replicas are unreachable. A limit of one rack, which would be more cautious, would leave two dead racks without repair.

## Layout

Computed over all pairs and triples of 20 racks with 400 intake nodes, rack r in zone r mod 3, by a script that repeats the greedy selection of `ReplicaPlacement`.
Each cell has the share of failures that break some group, and in brackets the mean share of groups that they break. The random layouts are one draw each.

| N, W, R | Layout | Sets of racks | Two racks stop writes | Three stop writes | Three stop sweeps | Groups without writes after the worst zone's loss |
| --- | --- | --- | --- | --- | --- | --- |
| 4, 3, 2 | Greedy | 5 | 15.8% (20%) | 43.9% (20%) | 1.8% (20%) | 40% |
| 4, 3, 2 | Random | 99 | 91.6% (3%) | 100% (9%) | 27.3% (1%) | 43% |
| 5, 3, 3 | Greedy | 4 | 0 | 3.5% (25%) | 3.5% (25%) | 0 |
| 5, 3, 3 | Random | 79 | 0 | 47.4% (2%) | 47.4% (2%) | 0 |
| 6, 4, 3 | Greedy | 21 | 0 | 24.6% (7%) | 0 | 0 |
| 6, 4, 3 | Random | 70 | 0 | 66.8% (3%) | 0 | 0 |

Few sets of racks looked like a defect, but the expected number of broken groups is the same in both layouts, and one broken group fails every wide sweep.
So the greedy layout stays. Zones get 6, 4, 3: no three racks stop a sweep, and a zone's loss leaves four members.
A repair selects by spread and load, so it adds sets of racks, and a rebalance does not merge them again.

## Results

One simulated run of each, with calibrated costs and no violation:

| Workload | Screens missed | Sweeps missed | Stores unconfirmed |
| --- | --- | --- | --- |
| `node-loss` | 0 of 240,352 | 0 of 13,060 | 0.04% |
| `zone-loss`, 8,000 scans/s | 0 of 600,299 | 22%, and 42% in `two_zones` | 0.10% |

Of those 3,324 missed sweeps, 3,318 were refusals, which began before the zone's loss for lack of worker capacity.

The cause is the workload: without reuse of results it offers 19.8 cores of joins to 21, and to 14 after the loss.

On real processes with `cgroup` limits, on 32 cores, one run each, before reuse and with no violation. `zone-loss` had its stand-in costs divided by 4.75, as reuse would.

| Workload | Screens missed | Sweeps missed | Stores unconfirmed |
| --- | --- | --- | --- |
| `node-loss` | 2 of 240,423 | 0 of 13,103 | 0.053% |
| `zone-loss` | 3 of 600,263, all in `zone_returns` | 0 of 14,981 | 0.10% |

With reuse and home coordinators, `zone-loss` ran as written, once, and **missed its target:**

| Window | Screens missed | Sweeps missed | Stores unconfirmed |
| --- | --- | --- | --- |
| `first_minute` | 1,093 of 240,323 | 50 of 6,125 | 0.23% |
| `two_zones` | 7 of 240,475 | 0 of 6,018 | 0.02% |
| `zone_returns` | 0 of 240,139 | 0 of 5,893 | 0 |

Most sampled misses were 3.7 to 4.0 s after the loss, when the groups shrink, and about half of the screens waited for their pins. The simulator, which has no cold code, does not show this.
In a cluster of 18 processes, the compilers' logs showed that the first change of a group discards the compiled code of writes, reads and pins, because it initializes classes. The warm-up now changes a group, which removed only some of those traps.
The shrink then cost 0, 5, 0 and 0 queries in four runs. In three without it, it cost 35, 2, and once most queries until the run ended 5 s later; that collapse did not recur, and its cause is unknown.
The machine was overloaded, so the gain is uncertain, and the full size has not run again.
`larkspur-zones`, simulated at 6,000 scans/s and 10 sweeps a second, missed 1 of 450,323 screens and none of 1,438 sweeps.

### Quorums, and the catalog's size

Simulated, with reuse: `zone-loss` at 4,000 scans/s, with the zone gone for the last 60 of 75 s and no regrowth. Three seeds each, 449,610 screens and 22,563 sweeps. For 5, 3, 3, only `Quorums.ZONED` was changed.

| N, W, R | Catalog replicas | Screens missed | Sweeps missed | Stores unconfirmed in the 8 s after the loss, by seed | CPU seconds: intake, coordinators, catalog |
| --- | --- | --- | --- | --- | --- |
| 5, 3, 3 | 5, never paused | 0 | 38, all in those 8 s | 0.9%, 0, 1.0% | 105, 71, 16 |
| **6, 4, 3** | 5, never paused | 0 | 0 | 1.0%, 0, 1.4% | 111, 71, 17 |
| 6, 4, 3 | 5, each paused for 0.5% of the time | 2,165 | 43 | 0.1%, 0, 0.9% | 110, 70, 16 |
| 6, 4, 3 | **9**, likewise | 0 | 0 | 1.2%, 0, 0.9% | 110, 76, 28 |

6, 4, 3 stays, for 6% more intake CPU and 20% more disk. The manual recommends nine replicas with zones. Stores go unconfirmed before the shrink, while a write needs every survivor.

## What failed

- The first decommission stopped the whole cluster. Witnesses took a topology without one of their recorded intake nodes for another history.
- A closed station still accepted stores on an idle coordinator, which checked them against its last pin. The virtual-clock test had traffic, and passed; real processes showed it.
- Found by reading: a new station preferred the nodes without replicas, which after a repair are the dead ones. Adding a decommissioned id again marked its station's group as empty, which sweeps skip.
