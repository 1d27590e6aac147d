# The cost of a topology epoch

## Problem

`larkspur-zones` on 805 real nodes missed 7.4% of its screens and 31% of its sweeps. The silent loss of the zone cost only 85 screens.
81% of the missed screens waited for a pin, in the seconds with new epochs, of which there were about 0.7 a second. All 67 groups also grew again at once, which took the intake nodes from 8% to 41% of a core, of a limit of 50%.
The three live catalog replicas got 1,774 group reports and 2,638 witness packets a second, and clients sent 269 discoveries.

## Where an epoch's time goes

With 805 members and C1 alone, in milliseconds on the event loop: the witness's canonical encoding 4.5, a delta and its application 1.1 each, a coordinator's assignment and its groups' orders 3.6, and its shard 0.9.
A pin passes a replica and two levels of coordinators, each of which fetches and applies the epoch first.

## Changes

"Skip the work of an epoch that changes no route" followed that run, and **has no measurement on a fleet.** The encoding is sorted only if it is out of order. A coordinator keeps its assignment and pools, and reports the earlier epoch
to clients, which then repeat no discovery. It does all the work after a skipped epoch, because a client may know that one's routes.

## Untried

- A pin that does not wait for an epoch which its query does not need. A screen needs only the tokens and closed stations, but a sweep needs the groups.
- A limit on copies that follows the nodes' load. The present one, a change for every four intake nodes, does not bind with six replicas.
- Growing a group only once its returning zone is warm and ready as a whole.

## Other runs

One run each on real processes with `cgroup` limits and no violation, shortened to 34 to 55 s. The first five had 32 cores.

| Workload | Screens; sweeps missed | Note |
| --- | --- | --- |
| `node-loss`, with reuse | 0 of 99,476; 0 of 5,481 | 0.04% of stores unconfirmed |
| `zone-loss` with nine catalog replicas that pause, and a zone that returns empty | None of 71,607 and 1,814 until the return; then 3,531 of 140,061 and 173 of 3,411 | Most waited for a pin, while the zone's 28 or more processes warmed up without limits on the same host |
| `crash-recovery`, no reuse | 0 of 92,863; 0 of 1,183, as e7f0652a | 6.2% of stores unconfirmed, against 2.3%. The cause is unknown; the slow seconds are those of the partition |
| `rack-stampede`, 320 clients, no reuse | 1 of 110,403; 3 of 1,753 | The run of e7f0652a is void: it lost 61 s to the hypervisor |
| `overload`, no reuse, in its burst | 40 of 117,000; 495 of 640 | Before the changes of this entry. 77% of the join capacity, and every error was prompt |
| 17 nodes on five cores at 1,000 scans/s for 70 s | Only the closed station's 166 of 35,239; 0 of 7,568 | In turn: a repair, a longer retention, a decommission, 3 to 5 to 3 catalog replicas, adopting zones with a rebalance, and closing a station |
