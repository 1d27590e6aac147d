# Interleavings that break naive designs

Each of these would violate a [promise](../../docs/guarantees.md) under a simpler protocol, and has a scripted test.

| Interleaving | Test |
| --- | --- |
| One replica lists half of its rows and pauses; another's complete list lacks a confirmed row | `SweepTest.doesNotCountAListWithoutItsEndMark` |
| A replica with a fast clock purges the window and lists nothing | `RetentionTest.purgesNothingAfterStartingWithAFastClock`, `refusesAPurgedRangeAfterARestartWithASlowClockAndAfterAMerge`; `SweepTest.readsOtherReplicasWhenTwoAreRecovering` |
| A replica confirms a write, loses its disk, and merges from peers that the write has not reached yet | `RecoveryTest.discardsAnAcknowledgementWhoseSenderHasSinceRecoveredWithoutTheRow`, `acknowledgesADuplicateOnlyAfterTheFirstCopyIsSynced` |
| A stale coordinator writes to a replaced node, or sweeps all stations without a new one | `MembershipTest.doesNotCountAReplacedNodeThatAStaleCoordinatorStillReaches`; `PinTest.stationSeenByOneCoordinatorIsInEveryLaterPin`; `SweepTest.readsAStationThatItLearnsOfOnlyThroughItsPin` |
| A catalog replica acknowledges an entry, rolls back, and checks peers that lack the entry; or it votes twice in a term | `RejoinGuardTest.peersThatLackEntryInFlightDoNotAdmitReplica`, `neitherVotesTwiceInTermNorAcknowledgesOlderLeader` |
| A replica reports a version, restarts, and catches up to a lower commit index | `PinTest.restartedReplicaAnswersOnlyAfterApplyingEarlierCommits`; `RejoinGuardTest.isReadyOnlyAfterApplyingEntryProposedAfterItsStart` |
| A catalog machine is replaced, and a stale coordinator reads the old one | `PinTest.staleCoordinatorDoesNotCountReplacedMachine` |
| All catalog replicas restart: voting needs catch-up, which needs a leader | `RatisLogIT.wholeClusterRestartRecoversWithMinorityOfBadDisks` |
| A query returns a version, one holder dies, and the other restarts on an old disk | `WitnessTest.commitsOnlyAfterMostWitnessesHaveSyncedThePosition`, `electsNoCandidateThatLacksACommittedEntry`; `RatisLogIT.staysUnavailableWhileOnlyCopyOfAcknowledgedChangeIsDown` |
| A relay reads the replicas, a change is acknowledged, and a new query joins that round | `PinRelayTest.pinDoesNotShareARoundThatReadTheReplicasBeforeItArrived` |
| The leader commits a version's content and dies; a retry finds its idempotency key before the version is active | `RuleChangeTest.newLeaderActivatesCommittedContentBeforeRetryIsAcknowledged` |
| The leader applies a version, answers a pin, and freezes before its followers learn of the commit | `PinTest.neverReturnsOlderVersionAfterLeaderAnswersAndFreezes` |
