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

**The same incarnation.** An intake node reports the end of its log to the catalog replicas, which keep it in memory. A commit is reported before it is acknowledged, but
under load only one a second. At a start, the node answers no read or merge until it has compared its log with their replies, or 250 ms have passed. That also
covers the rollback of all disks of a group.

## Left

A rollback within one incarnation still passes if every catalog replica restarts too, or if it loses only the last second under load. To close that, each write needs a durable
record outside the disks that are rolled back. Without one, the state of every disk is the same as if the write had never been sent.

| Alternative | Why not |
| --- | --- |
| Commit the reports to the catalog | Its log and its syncs would grow with the time, and the last interval would still be open |
| Recognize a copy by its inode or creation time | A block-level snapshot keeps both, and moving a stopped node's directory would count as a loss |
| Confirm only on all N replicas | One node's restart would stop storing |

**Tests.** In `LostDisksTest`: `refusesReadsOnceAPeerRemembersAnIncarnationThatTheDisksNeverHad` and `refusesReadsAfterAllDisksWereRolledBack`.
`takesNoPowerLossForARollback` and `suspectsNoDiskThatHasRecoveredWhileAPeerWasDown` guard against false alarms.

**Cost.** About one small message a second from each intake node to each catalog replica, 256 bytes in each repair message of four replicas, and 250 ms at a start while a catalog replica is down.
