# A rollback passed although a running coordinator knew the lost commit

**Found by** an independent tester (a model) of [the detection of rollbacks](rolled-back-disks.md).

**How it showed.** Under load, three disks lost their last commit while its coordinator was cut off from the catalog. On real processes, a sweep answered 200 with 329 of 336 confirmed scans.
With the coordinator also paused until the nodes were ready, it had 471 of 478.

**Cause.** Only the coordinator had a record of that commit, and it told only the catalog replicas.

## Fix

A node that starts on a disk with state asks every event loop of every coordinator for its last acknowledgements. It waits until each has replied, its connection has failed, or a second has passed, and keeps asking the silent ones.
That also covers a coordinator that has not noticed the stop, as after power loss without a TCP reset.

| A reply reveals a rollback | Effect |
| --- | --- |
| Before the replica is ready | It counts as lost, as after a catalog replica's reply. It has not vouched for anything yet, so that costs no availability |
| Afterwards | Its merges have restored the rows, unless W replicas were rolled back together. Each replica therefore tells its peers which incarnation's commits it lacked. They count as lost only if W name incarnations that ran at the same time, and too few peers kept running to have restored the rows |

The replica that counts W adds, for each of them, an incarnation that its disk never had. Every message carries that table, so none can recover from another that has not heard yet.

**Failed attempts.** The first sent the coordinator's report to the node, which marked a loss whenever it arrived. A replica that had already recovered then counted as lost again, and a second bad disk forced `accept-loss`: 1 of 200 seeds of `RandomFaultTest`.
The second counted any W replicas that had had a rollback. With three replicas, one late reply and a later loss of another disk were enough. `takesNoLateReplyOfACoordinatorForASecondLoss` showed it.

## Corrections

An independent tester (a model) of this fix found three faults in the handling of a late reply, on real processes.

| Case | Correction | Test in `LostDisksTest` |
| --- | --- | --- |
| W disks were rolled back one at a time, each recovered, and all then asked for `accept-loss` | The peers that kept running are counted at the end of the recovery, not at the reply. A replica that had enough reports no rollback | `takesNoSuccessiveRollbacksForTheLossOfAWriteQuorum` |
| The third node was still down, and the other two kept answering | They refuse reads until they have merged from it. One rolled-back disk with free space never causes that | `refusesReadsOfTwoRolledBackDisksOnlyUntilTheThirdReturnsIntact` |
| The third node had restarted again, and reported no rollback | It compares the commit with the end of the log at that earlier start | `…ReturnsAfterOneNodeHasRestartedAgain` |

## Left

While the coordinator reaches neither the nodes nor the catalog, nothing tells it from a crashed one, and [no fix is possible](rolled-back-disks.md#left) for that. Its return ends the wrong answers, [also after further restarts](restart-ends-rollback-refusal.md).

A fourth replica that has the write and is running restores it, with no coordinator. Each restarted replica merges from two peers in round-robin order, so at most one of the three skips the fourth, and a read quorum is two. That needed no change.
If the fourth returns or finishes loading later, the background repair restores the rows then. Waiting for it would let one dead machine or hung disk stop the sweeps after a plain power loss, and a longer timeout only moves the limit.

**Tests.** In `LostDisksTest`: `…AndItsCoordinatorCannotReachTheCatalog`, `refusesReadsOnceTheCoordinatorOfTheLostCommitIsReachableAgain`, `refusesReadsIfTheCoordinatorOfTheLostCommitReturnsBeforeTheLastNode` and
`restoresTheLostCommitFromTheFourthReplica`. On real processes, both cases now get 503. With one rolled-back disk, or a crashed coordinator and a running fourth replica, the sweep is complete.
`RandomFaultTest`, whose topology now has its coordinator, passed 500 seeds, and `shunt simulate random-faults` 700.

**Cost.** A restarted intake node opens a connection to each event loop of each coordinator: by arithmetic 20,000 after a restart of all of `larkspur`. A first start opens none. A paused or unreachable coordinator delays the node's first read by up to a second.
