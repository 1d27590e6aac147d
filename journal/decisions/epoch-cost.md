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

## The leader's load, and fewer epochs

Without a zone, three of five replicas live, so every pin needs the leader. For each epoch it asked over 400 witnesses that could not have the topology yet, announced it to each, served the fetches, and asked again.
Its stalls then made it step down, and the election asked the witnesses once more.

**The simulator shows this only weakly.** With calibrated costs, it missed nothing at full size and a tenth of the load, or at a third of the size and load. `--costs fleet` doubles the cost of a packet, which gives a quiet replica the fleet's 30% of a core after the loss.
It also charges every node 20 ms for an epoch at 805 members. That is an estimate between the times above and the 37 ms that a join worker spent on the fleet, with its compiler.
Pins then miss in the same phases as on the fleet, but 0.012% of the screens instead of 7.4%. It has no cold code and no saturated host, so **none of the following is known to meet the target, and none has run on a fleet.**

The runs are `larkspur-zones` with all 805 nodes, 8,000 scans/s, 5 sweeps a second, 2,000 unchanging rules, 100 clients, a round trip of 2.5 ms and no random faults. They last 40 s: the zone pauses at 1 s, is killed at 7 s and restarts at 24 s, and `repair_after_s` is 10.
Each row is one run with seed 124, and adds to the previous one. There were 160,267 screens and 196 sweeps, no missed sweep and no violation. So few misses cannot rank the rows.

| Change | Epochs | Screens missed | `belt` p99, p99.9, worst second's p99, ms | Stores unconfirmed | Witness packets | Group reports | Topology fetches |
| --- | --- | --- | --- | --- | --- | --- | --- |
| None | 24 | 20 | 102, 167, 191 | 0.082% | 52,500 | 50,500 | 21,500 |
| The leader asks the witnesses once the topology has spread, and announcements take three times as long | 23 | 4 | 87, 138, 167 | 0.037% | 47,000 | 52,000 | 19,400 |
| Stalls directly after an epoch end no leadership. **No gain in latency** | 19 | 4 | 89, 148, 176 | 0.046% | 40,600 | 55,500 | 15,900 |
| Completions share an epoch, and reports slow down with the changing groups | 14 | 2 | 78, 138, 164 | 0.035% | 33,800 | 10,400 | 12,400 |
| Moves wait for the whole returning zone, and take two members at once | 12 | 2 | 78, 135, 164 | 0.032% | 30,700 | 6,100 | 10,200 |
| Copies slow down while many run. **No gain here** | 12 | 2 | 78, 135, 164 | 0.031% | 30,700 | 10,900 | 10,300 |
| An intake node's pin fetches from one replica instead of three | 12 | 0 | 73, 118, 131 | 0.006% | 30,700 | 10,800 | 9,700 |

The groups' shrink completes within 6 s of the loss. No message, format or quorum changed, only when and from whom a message is sent, so no model or version gate did.
The simulated groups hold too few rows to load a node with their copies. That limit rests on the fleet's CPU figures alone, which include the compiler.

| Option | Assessment |
| --- | --- |
| Grow 12 groups at a time | Not built: six waves take 18 epochs instead of 3, and each fills some nodes, for which every wide sweep waits |
| **Grow all groups in one change, and slow each copy** | Chosen. The total rate is bounded, and shared evenly |
| Count a returned node once it is ready | Failed: it reports no disk space in its first probe, so half of the zone got groups a round before the rest |

## Profiles of real nodes in a fleet of 758

Five catalog replicas, a coordinator, an intake node and a rule worker ran as real processes with TLS, and the other 750 nodes as components in two processes, all on five cores of a busy machine. One zone was paused, killed 11 s later, and repaired.
That gives the real nodes' CPU time, but no usable latency. There was one run before the first three changes below, and one after, without the batching.

| Finding | Change | Effect |
| --- | --- | --- |
| At the kill, a coordinator retried 250 dead peers six times in a second, each time with a new TLS engine. That probably was the fleet's 91% | TLS starts on a connected socket, and `ReconnectPacer` limits the rate | The loop's time in the next two seconds fell from 646 to 442 ms. Before the kill it used about 90 ms a second |
| The leader visited every group for each report, for 0.6 s in all | It does so at intervals | It vanished from the profile |
| **Evenly paced attempts cost a follower more:** 80 instead of 20 ms a second, as each woke the loop | Attempts start in batches, at half the rate | Not measured |
| An epoch costs a rule worker about 25 ms, half of it for the witness file | None | |
| A joining member spends about 0.15 s compiling | Rejected, and never committed: removing a member three times in the warm-up | 143 instead of 177 ms, and none for the sources |

[Partial pins](partial-pins.md) remove the wait for an epoch.

The fleet's returning zone had a low cgroup weight, which probably still made each wake-up of a serving node wait for a time slice. The benchmark now marks a restarting node as `cpu.idle`.
With that and partial pins, `zone-loss` on 32 cores with a zone that returns empty missed 225 of 340,552 screens and 6 of 8,354 sweeps, all in one second. A scaled-down copy on five saturated cores missed only in the second in which its groups grew again, when the returned nodes got their first work.

## Requests starved the repairs

The leader tried a change of placement once a second, and lost to any epoch in flight. An independent test (a model) saw a decommission take 46 s instead of 5 at four epochs a second.
**Wrong guess: that the check "a change has not ended" races.** In random-fault seed 160000004, recall jobs took nine epochs a second, and delayed a group's growth until 150 ms before that check. The check is unchanged.
`EpochTurns` now alternates the epochs between requests and placement. Rebasing a plan was not built: it would still need a moment in which the witnesses have recorded the newest epoch.

## Rebuilding a replica

35 million scans in tables, with TLS, 200 screens and 40 sweeps a second, on five cores of a busy machine. The newest minute was copied within 1 s, and no query missed.

| Limit of an intake node | Seconds | CPU seconds of the joining node, with its share of the load |
| --- | --- | --- |
| None, two runs | 25 to 27 | 19, 20 |
| 0.5 core | 45 to 47 | 23 |

The target of 30 s is missed under the limit. The joining node's profile is flat: indexing the parcels 14%, writing 10%, collections 9%, and copying each page while parsing it 8%. Copying whole tables would avoid most of that, but a table can hold several groups.

## Untried

- Intake nodes could pin through coordinators. All of them now ask the replicas when their groups change.
- The real log grew by at least two entries for each epoch, probably with Ratis's entries that record the commit index. With a dead replica, each costs a round of witnesses. What a restart needs them for was not examined.
- A returned zone could get some scoring and joins for a few seconds before its groups grow.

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
