# Rolled-back disks went unnoticed (K62)

**Found by** an independent tester (a model) who followed up other testers' leads.

**How it showed.** Three replicas confirmed a write while the fourth was down, and returned on snapshots from before it. A sweep answered 200 with 50 of 100 scans,
even when the fourth remembered a later incarnation of each.

**Cause.** A replica took its disk for old only if a peer remembered a *higher* incarnation than its present one. Two old peers let it take the same counter again,
and the fourth then replaced the evidence by the new value. Within one incarnation there was no evidence at all.

## Fix

**Earlier incarnations.** Each replica stores the last eight incarnations that its disk has had, and the eight highest that it has heard of for each peer. Any incarnation
of its own that its disk never had reveals a loss. Every message carries the whole table. Otherwise the first replica to learn of its loss would
recover from a second that has not learned of its own, and then vouch for it.

**The same incarnation.** An intake node reports the end of its log to the catalog replicas. A commit is reported before it is acknowledged, but
under load only one a second. At a start, the node answers no read or merge until it has compared its log with their replies. That also
covers the rollback of all disks of a group. The first version left six holes:

| Hole | Fix |
| --- | --- |
| The catalog replicas kept the reports in memory, so their restart erased them | They store them, outside the replicated log, up to ten times a second |
| A start waited only 250 ms for the replies, and then vouched for the disk | It waits for a majority, and 250 ms for the rest |
| A restart before the replies came made the comparison with the wrong process | The end of the log at an unchecked start is stored until the check. Nothing is reported before its removal is durable |
| A report erased the groups that it omitted, and a group that was learned later was not checked | Reports are merged by group, and the replies are kept |
| The last second under load was not reported | Each acknowledgement carries the position. A coordinator reports the last one when it loses the node's connection |
| The coordinator sent that report once, so a catalog that stopped at the same moment never got it | It keeps the report until the node has checked its disk, and repeats it 100 ms after each failed connection to a catalog replica |

## Left

A rollback passes if it loses only the last second under load, and the confirming coordinator crashes at the same moment, or for as long as it reaches neither the catalog nor the nodes.
No design closes that without enlarging the write quorum:

1. In run A, W replicas sync a write, the coordinator confirms it and crashes, every message in flight is lost, and the W disks return without the write.
2. In run B, the same nodes lose power just before those syncs, so nothing is confirmed.
3. Every disk and every process that can be reached then has the same state in both runs. B is a plain power loss, which must need no repair, so its sweeps must be answered. So A's are too.
4. The runs differ only if a confirmation waits for a record on a further machine. That machine is then part of the write quorum: storing stops with it, and the same argument holds with its disk included.

This was examined again for 0.6.0 (N1). Refusing after every unclean stop of W disks would cover run A, but it refuses run B too, so each power loss would need `accept-loss`.

Waiting for every coordinator at a start would cover one that is only cut off, but one dead coordinator would then stop the sweeps of each restarted group.
A start [asks them, with a timeout](coordinator-knows-lost-commit.md).

Both forms of a report for each commit were built, and run once in the simulator on `larkspur` (400 intake nodes, no faults, 2 s of warm-up and 4 s measured):

| Reports | Catalog cores, of 5 | Missed screens, of 79,776 | Screens' median, ms | Stores |
| --- | --- | --- | --- | --- |
| One a second (kept) | 1.28 | 0 | 24 | Confirmed |
| Each commit to one catalog replica in turn, without waiting | 3.25 | 15,866 | 41 | Not examined |
| Each commit is acknowledged only after a catalog majority has stored its report | 5.02 | 0 | 126 | Too late for the checker to require any scan in a sweep |

The second would also make a slow or full catalog disk stop all storing.

| Other alternative | Why not |
| --- | --- |
| Commit the reports to the catalog | Its log would grow with the time, and the last interval would still be open |
| Recognize a copy by its inode or creation time | A block-level snapshot keeps both, and moving a stopped node's directory would count as a loss |
| Confirm only on all N replicas | One node's restart would stop storing |

**Tests.** In `LostDisksTest`: `refusesReadsOnceAPeerRemembersAnIncarnationThatTheDisksNeverHad`, the cases named `refusesReadsAfterAllDisks…`, of which the one with a crashed coordinator is
expected to fail, and `answersNoReadUntilAMajorityOfTheWitnessesHasAnswered`. The cases named `takesNo…` and `suspectsNoDiskThatHasRecoveredWhileAPeerWasDown` guard against false alarms.

**Cost.** About one small message a second from each intake node to each catalog replica, up to 20 syncs a second on each catalog replica, 9 bytes in each acknowledgement, and 256 bytes in each repair
message of four replicas. A restarted intake node answers no read until it has reached a majority of the catalog replicas.
