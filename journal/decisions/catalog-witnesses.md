# Restarting a catalog majority without its dead replicas

## Problem

Four of five replicas on intact disks refused every query, if the fifth was dead and two had restarted. [The check at every start](catalog-rejoin.md)
needed a working majority or all peers. The replicas alone cannot do better: one old disk and one dead machine may be a whole write quorum. The evidence
has to come from other machines.

## Options

| Option | Assessment |
| --- | --- |
| Commit as usual, and store the position on witnesses before a pin uses the version | Not built. A leader could apply an entry that a recovered majority lacks, and Ratis cannot truncate a committed entry. Members and tokens would each need the same barrier. `rejoin.pml -DLATE_STORE` finds the divergence |
| Store the position while the entry is replicated | Wrong: witnesses can name an entry that only the dead leader has, which blocks a current majority. `-DEARLY_STORE` |
| Witnesses record only which replicas are in sync | Not built. It saves the writes, but a returning replica cannot verify the one survivor of that set |
| A small fixed committee of witnesses | Not built. P7 promises an answer with most of the other nodes, whichever they are |
| **A quorum is every replica, or a majority of replicas and then a majority of all other nodes** | Chosen, for votes and commits alike |

`QuorumGate` withholds from Ratis the reply that would complete a bare majority, so neither Ratis, the catalog's state nor the pin changed. A witness is a Raft voter
with one position in place of a log. Its vote is the fence: without it, replicas can lose an entry and read the witnesses before the old leader stores it there
(`-DUNFENCED_VOTES`, `-DUNFENCED_STORE`). While every replica answers, witnesses are told only in the background.

That background copy also detects what the old assumption excluded: every catalog disk restored from an old image. This is best effort, since replicas that have all answered
wait only 5 s for the witnesses. Waiting for good would make the loss of most workers an outage of the catalog.

## Cost

Acknowledgement of a 20-rule change, in ms. The real processes were 15 idle nodes on a busy machine, with 60 changes in one run each. The simulator ran `larkspur`'s
805 nodes at 1,000 scans/s with random pauses, for 117 changes in three seeds.

| | Five replicas up: median, maximum | One dead: median, maximum |
| --- | --- | --- |
| Real processes, d38593a | 21, 28 | 21, 38 |
| Real processes, with witnesses | 22, 72 | 29, 35 |
| Simulator, 800 witnesses | 129, 274 | 280, 482 |

With 800 witnesses and a dead replica, a change misses 250 ms: each of its two commits costs the leader 430 exchanges of 150 µs. Spreading them over the followers was not built.

## What failed

- **The first floor came from the witnesses alone.** Spin found two leaders in one term within a second: a replica wins unanimously, so no witness hears of it, loses its disk,
  and wins the same term again. The floor now includes the terms of a majority of replicas (`-DWITNESSES_ALONE`).
- A reply from a witness two epochs ahead was discarded, since it cannot count towards a majority. Old disks that had missed two changes of members or tokens therefore
  heard no witness, and served after 5 s. Such a reply now still raises the floor.
- A witness without a position at first refused to vote. A new cluster whose leader died at once could then never elect another. It now only supplies no floor.
- Asking just a majority of witnesses at first, and suspending the background copy meanwhile, gained only 9 of 289 ms.
- Delaying a worker's first report until it has installed the version gained nothing: that report shares a packet with its fetch. It was removed.
- `notifyLogFailed` was not enough for a failed write. After an unchecked exception Ratis closes itself with no notification, and never completes the append in progress.
  The session therefore polls the server, and bounds that wait.

## Model checking

| Replicas, witnesses | Bounds | States |
| --- | --- | --- |
| 3, 1 | 2 terms, 2 restarts | 18,745,357 |
| 3, 1 | 3 terms, 1 restart | 2,700,249 |
| 3, 3 | 2 terms, 1 restart | 4,993,265 |
| 3, 1 | 2 terms, 1 restart, and a restart of all with one replica dead | 4,881,139 |
| 5, 1 | 2 terms, 1 restart of the leader or a follower, 2 candidates | 2,812,949 |

Three terms with two restarts reached the limit of 6 GB at 34 million states, without an error. The model's witnesses never lose their disks. With `-DW=0` they grant everything
and supply no floor, which shows that the two earlier floors do not depend on them.
