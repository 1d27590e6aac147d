# A grown cluster's first stations kept their few replicas

**Found** by reading the placement, and shown by a test.

**How it showed.** A cluster that started with one intake node and grew to four still had one copy of that station's scans, so the loss of its disk lost them.

**Cause.** A group's replicas never changed.

**Fix.** The catalog's leader appends a replica to a group with default quorums that is smaller than the newest group: 1/1/1, 2/2/1, 3/2/2, 4/3/2. The new replica has no state for a started group,
so it recovers like an empty disk, from N − W + 1 intact peers. It then has every earlier row, which thereby is on a write quorum of the new size.

| Hazard | Guard |
| --- | --- |
| Several empty replicas cannot recover from one | One step at a time, and only while every replica and the new node report that they are ready |
| A stale coordinator confirms under the old quorum | It ignores acknowledgements with another number of incarnations, and the new replica merges only from peers that have switched. Pending batches move to the new quorum |
| A sweep reads the old quorum | It pins a topology at least as new as that of any confirmed write |
| A replica restarts under a topology from before the step | Its state has the larger size, so it neither acknowledges nor answers |
| The step fails sweeps | A ready replica keeps its incarnation and its reads, and only registers again |
| A backup has the group at another size | A restore never shrinks a group, and on new disks lets it grow again |

| Alternative | Why not |
| --- | --- |
| A second group for the station's new scans | A resent scan would be in both, and sweeps remove duplicates only within a group |
| Grow in the command that adds the station | The new node is not running yet, so the first station could not store |

**Tests.** `GroupGrowthTest`, `GroupAdoptionTest`, `ReplicaPlacementTest.firstStationHasFourReplicasAfterGrowthFromOneIntakeNodeToFour` and `MembershipIT`. On real processes, a cluster grew from one intake node
to four under 886 stores and 412 sweeps, of which none failed or lacked a scan, and the first node's disk was emptied after two of the steps. The slowest store took 0.7 s.

**Cost.** A step pauses the group's writes until its nodes have the topology. With two intake nodes, the first station now needs both to store or restart, as the second always did. While the third replica
copies, sweeps need both others. The loss of one of them then was [a bug of its own](disk-lost-during-growth.md).
