# A restart ended or prevented the refusal after a rollback

**Found by** an independent tester (a model) of [the handling of a coordinator's late reply](coordinator-knows-lost-commit.md).

**How it showed.** Three disks lost their last commit. Two of the nodes learned of that from the coordinator, and refused reads while the third was down. After a plain restart of the two,
a sweep on real processes answered 200 with 710 of 717 confirmed scans, also once the third had returned. If all three restarted before the coordinator's return, no refusal began.

**Cause.** The evidence was only in memory: which incarnations had run together, which peers were merged since, and that a rollback was unresolved.

## Fix

Each group's state stores the replica's known rollback and its last seven *unverified* starts. A start has the replicas' incarnation counters, the end of the log, and the peers that were merged since.

| Event | Effect |
| --- | --- |
| A coordinator names a commit beyond the log of such a start | The rollback is unresolved, whichever process hears of it |
| A merge is durable | The peer counts as merged across restarts, unless it was suspect or reports a rollback of the same start. Rows that a full disk keeps in memory count only for that process |
| A recovery finds that enough peers have kept running since a start | The start is removed, so rolling restarts leave none |
| `accept-loss`, or one process runs for the retention plus 15 minutes | All starts are removed |

Only a record of a missing commit causes a refusal, so no restart does by itself. The state is padded to a fixed size, so a full disk can record all of this.

**The same mistake elsewhere.** Starting one of the three on an empty disk also ended the refusal, because it recovered from a replica that refused reads. Such a replica now reports itself as suspect.

| Alternative | Why not |
| --- | --- |
| Store only the unresolved flag | It misses restarts before the coordinator's return. Without the merged peers, each later restart would refuse again |
| Keep inferring an earlier rollback from a short segment | If the disk lost the whole segment, the next process reuses its id |

**Seven further restarts** during the coordinator's isolation displaced the commit's incarnation from the disks, and an unbounded list would need free space at a start.
A node now forgets its starts once every coordinator and catalog replica has answered. The oldest remaining start is then the one that a silent coordinator can have evidence of, so it is never evicted.
If two coordinators fall silent at different starts, the later one's evidence still lasts for only five further restarts. `…ReturnsAfterSevenFurtherRestarts` failed before that change.

**Tests.** In `LostDisksTest`, `keepsRefusingReadsOfTwoRolledBackDisks…` and `…ReturnsAfterEveryNodeHasRestartedAgain` failed before the fix. `resumesNoEndedRefusalAtARestart` guards the three ends of a refusal.
`RandomFaultTest` and `takesNoPowerLossForARollback` passed 150 seeds. On real processes, the tester's case now gets 503 after the restart and after the third node's return.
So does a restart of all three before the coordinator's return. Without the rollback, that sweep is complete.

**Cost.** About 240 bytes of state for each group of four replicas, and after a restart one further save of the state for each merged peer. Each restart begins the wait for the retention again.
