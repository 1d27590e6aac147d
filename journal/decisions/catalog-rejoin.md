# Catalog replicas on old disks

## Problem

Raft assumes that a disk never goes back in time. Three replicas commit a change on A and B; A dies; B returns on a backup;
B and C elect a leader without the change. `RatisLogIT.overrideOnOldDiskLosesAcknowledgedChange` shows Ratis doing this when
the guard is off. A replica cannot detect an old disk by itself, so every start has to be treated as one.

## Options

| Option | Result |
| --- | --- |
| A new Raft identity for every start, swapped in by reconfiguration | Not built. It needs a leader, so a whole-cluster restart needs a second protocol, and pins would have to follow joint configurations |
| Copy the best peer's directory before Ratis starts | Not built. It copies everything at every start, and still needs a fence for votes |
| Check the log against enough peers to intersect every majority | Wrong with five replicas. The leader has the lost acknowledgement, the entry has not reached the three peers, and it commits afterwards. `models/rejoin.pml -DUNFENCED_CHECK` finds it |
| A floor for the log position only | Wrong: the replica votes twice in a term. `-DNO_TERM_FLOOR` finds it |
| **A floor for term and position, from a marker or from all peers** | Chosen. `RejoinGuard` describes it |

The floor needs no change to Ratis. Its RPC layer is pluggable, so the guard sits where every vote and acknowledgement
passes. Running that layer on the node's own connections also removed gRPC, a port and a second TLS configuration.

The first start needs no flag: it is the case in which all peers report empty logs. A flag in a file or a unit would
eventually be left on for a replica that has lost its disk.

## What stays unavailable

A whole-cluster restart with one replica dead does not recover by itself. With three replicas it cannot: one old disk and
one dead machine may be the whole write quorum. With five it could if at most one disk were old, but P2 allows two, and a
setting for that number would only be a second override. Starting the dead replica on an empty disk resolves it safely.
[Witnesses](catalog-witnesses.md) later removed this limit.

## What Ratis needed

| Behaviour of Ratis 3.3.1 | Remedy |
| --- | --- |
| A leader never lowers a follower's match index, and prefers to resume above it (seen in the source) | Reset it when the follower reports a shorter log |
| A leader that lost its majority sits out elections for 10 s, and a server closes itself after a pause of 60 s | Both are configurable |
| The default log appender sends one request at a time, so a large entry delays heartbeats | Commands are split into entries of 256 KiB |
| After `kill -9`, an intact segment was reported as corrupt ("Resetting to invalid mark"). The reader's buffer had grown to the entry size limit, which is also its mark limit, and it then read the preallocated padding | The limit is four times the largest entry |

## Wrong guesses

- I expected protobuf to alias a memory-mapped snapshot, so that history would stay out of the heap. Version 4.36 has no
  decoder for direct buffers and copies them. Each delta is now a record of its own that is never parsed on restore.
- The five-replica model did not finish within 20 million states, and I took that for the size of the problem. It was a
  bug in the model: two leaders could replace each other's marker forever. Without it, that configuration has 145,078 states.

## Model checking

`models/check`, with spin 6.5:

| Model | Bounds | States |
| --- | --- | --- |
| Pin | 3 replicas, 2 versions, 2 restarts | 6,993,342 |
| Pin | 5 replicas, 1 version, 1 restart | 9,328,656 |
| Rejoin | 3 replicas, 3 terms, 2 restarts | 25,762,374 |
| Rejoin | 3 replicas, 2 terms, 1 restart and a whole-cluster restart | 6,732,211 |
| Rejoin | 5 replicas, 3 terms, 1 restart of one follower, 2 candidates | 7,992,108 |
| Rejoin | 5 replicas, 2 terms, 1 restart of the leader or a follower, 2 candidates | 784,958 |

One further run, with 5 replicas, 2 terms, 2 restarts among two followers and one candidate, had 17,977,725 states and no
error.
