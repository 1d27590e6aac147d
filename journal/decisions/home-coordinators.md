# Home coordinators

## Problem

A group's screens preferred coordinator `groupId % count`, and each client diverted single screens from a load of 0.65. Its sweeps ran on a shard's coordinator, usually another one. That had three effects.

- A diverted screen brings all its group's writes to the new coordinator, whose load then diverts more. With half of 50 coordinators dead, 36% of screens missed.
- No loop saw both a row's screen and its sweeps, so neither results nor packets could be shared between them.
- A shard's workers were fixed. When they were slow, 55% of sweeps missed while other workers idled.

## Design

| Question | Choice | Not built, and why |
| --- | --- | --- |
| Default homes | Rendezvous hashing in rounds, one group for each loop and round | A modulus moves nearly every group when a member changes. Plain rendezvous hashing gives some loops three times their share at two groups a loop |
| Who moves groups | One balancer that polls, with the moves in memory | In the catalog, each move would be a topology epoch for every node, and need a leader. Homes that each chose a target would all choose the same one |
| How clients learn of moves | A version in each reply, and one ping when it changes | |
| A hot group | Its screens go to several homes at random | Dividing by station keeps reuse, but cannot divide one hot station |
| A part whose home has just failed | It moves whole | Dividing it among the groups' substitutes would make a second root of the call plan other parts, which could not attach |
| Borrowing | Probe first, and take only workers below 0.8 | Every shard with every worker missed more near capacity; see below |

## Measurements

All are simulated, one seed each, with `--costs high`, a lag of 200 ms and 4 s of load unless stated. *Before* is the parent of "Give each replica group a home coordinator". Cells are missed screens; missed sweeps.

| Workload | Before | Homes and borrowing | And [overload control](coordinator-overload.md) |
| --- | --- | --- | --- |
| `shard-workers-slow` | 0; 55% | 0; 0 | |
| `coordinators-half-dead-quiet` | 36%; 75% | 41%; 81% | 0; 16 refused, all in the first second |
| The same at a third of the size, from 1 s after the loss | 41%; 72% | 0; 0 | |
| `fleet-1600` | | | 0; 0 |
| `sweep-rate-500` | 1 screen; 0 | | 0; 0 |
| `zone-loss`, calibrated costs, reuse on, 45 s | | | 0; 0 |
| `coordinator-loss`, calibrated costs, 45 s | | 1 screen; 0 | |

With all changes, another seed and 10 s of load, `shard-workers-slow` and `coordinators-half-dead-quiet` each missed none of 199,754 screens and 961 sweeps. Reuse is off unless stated, and the runs after the first two columns have 2,000 rules instead of 20,000.

**Homes alone did not end the collapse.** After losing half, the survivors are about 0.7 busy on average, and one that exceeded 1 still took the others with it, through hedges.

### The cost near capacity

Without reuse, a sweep now has five parts on `peak-cell` instead of two, and each worker holds batches of four shards. With calibrated costs, 6,600 scans/s missed nothing before or after. At 7,000 with a slow rack, about 95% of the join capacity:

| Variant | Sweeps missed, of 2,016 | Sweep p50 / p99, ms |
| --- | --- | --- |
| Before | 0 | 106 / 305 |
| Homes | 13 | 138 / 374 |
| Homes and separate batch timers, on which the rest is based | 13 | 149 / 390 |
| Hardly any shedding (`min_lane_share=1`) | 6 | 148 / 423 |
| Twice the window | 31 | 157 / 431 |
| Every worker in every shard | 21 | 155 / 403 |
| Three shards for each worker; two | 18; 7 | 144 / 399; 143 / 373 |
| Batches of 9 ms instead of 15 | 2 | 128 / 356 |
| Two coordinators instead of five | 0 | 121 / 333 |

Misses come in clumps, so small differences mean little. Shorter batches were not adopted, because the simulator charges a worker less for an exchange than real processes pay.
On real processes, the one run at 6,600 scans/s is void: the hypervisor took 145 CPU seconds, and 0.6% of screens and 20% of sweeps missed.

## Wrong guesses

- **That a shard's fair share of its workers is a safe first estimate.** With three homes it refused sweeps on an idle cluster. The estimate is now what other shards leave.
- **That a root knows which homes are ready.** It first hears from them while they start, so it took them for draining, and computed its whole first sweep itself. That report now expires.
- **That adding one home at a time splits a hot group.** With four hot groups on six loops, no single step helped. The balancer now adds the fewest homes that do.
