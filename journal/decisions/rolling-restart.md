# Rolling restart

## Problem

The manual said to restart one node at a time, which takes about two hours for 805 nodes. The target is 20 minutes.

## Options

| Option | Batches on `larkspur` | Outcome |
| --- | --- | --- |
| One node at a time | 805 | Too slow |
| As many as the quorums allow, across racks | 5, one for each catalog replica | Rejected. It takes a fifth of the capacity at once, and leaves most replica groups with no spare |
| One rack at a time, within the quorums and the current load | 20 | Chosen. The placement already tolerates the loss of a rack |

Each batch is planned on a fresh status, so a node that fails meanwhile counts. One topology epoch drains a whole batch;
one for each node would send the topology to every node 1,600 times. A restart is recognized by the node's uptime, so a command
that does nothing is a failure. A restarted node that an operator had drained stays drained.

## Measurements

One run on a shared machine with 32 cores and a load average of 11 to 29: 85 nodes in 20 racks, a tenth of `larkspur`,
restarted in 20 batches and 213 s. A gateway meanwhile answered all 74,462 screens (150 ms deadline) and 986 sweeps (400 ms);
the slowest took 62 ms. That is about 350 screens a second, far below the standard rate. The full fleet was not run. It
has the same 20 batches, so each may take 60 s against the 11 s measured here.

## The leader

Stepping down names no successor, so it costs an election timeout, as stopping does. The leader now tells its most current
follower to campaign at once, and stops when another replica leads or after 1 s.

| Slowest of continuous rule changes while the leader stops; three runs of one, then three of the other | ms |
| --- | --- |
| First release | 690, 516, 528 |
| With the transfer | 309, 610, 462 |

The gain was smaller than expected. Two transfers took 76 and 113 ms. In the other, the follower lost its election, and
the third replica won 380 ms after the start; the cause was not established.
A coordinator then still waited 200 ms for the stopped leader's silence before it tried another replica, and so did every read of the rules until
the next write. It now leaves a replica that has not accepted the request after 20 ms, and remembers that. A replica that has accepted it keeps the
200 ms, because a large read would otherwise spread to every replica that it slows down.

## Upgrades

`cluster upgrade` is the same loop with a goal: every node runs the build of the command itself. A progress file was considered and not built,
because the nodes' builds already say what is left, and a file would tie a resumed run to one machine. A rollback is then the
previous archive's command, which can refuse at once if the upgrade is finalized. The first node would otherwise stop and fail to rejoin.

The guard on the miss rate compares each batch with the time before the command, and not with the previous batch, or a slow rise would pass.
Screens and sweeps are judged apart, since screens outnumber sweeps by about a hundred to one. Its thresholds are reasoned, not tuned: a false stop costs one repeated command.
