# A group was never repaired (K137)

**Found by** an independent tester (a model).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Two sources died during a copy, and stores failed for good | Completion needed W copies, and two members ran | Failed sources beyond a source quorum minus one count towards W | `GroupChangeTest.completesAChangeWithoutTwoFailedSources`, `PlacementPlannerTest.repairsAGroupWhoseTwoMembers…`, `models/group.pml` |
| A destination that failed writes was never replaced, and could not be decommissioned | Only a full or unreachable one was replaced | It reports a failed write like a full disk. A decommissioned one is replaced too | `GroupChangeTest.reportsACopyWhoseWritesFail`, `PlacementPlannerTest.replacesAJoiningMemberThatIsBeingDecommissioned` |
| A spare that was added beside two dead nodes never became ready | Its own group had both, could not start, and was skipped by the planner | An empty group gets other members without a copy | `PlacementPlannerTest.redefinesAnUnstartedGroup…`, `PlacementConvergenceTest` |

**Cost.** One failed write during a copy moves it, and excludes that node as a destination. At first that lasted 10 minutes, during which a tester (a model) saw repairs wait for the only spare node. It is now a backoff from 15 s (`FailedDestinationsTest`). A blocked change is now superseded even without a spare source.

**A slow copy.** The first case still showed in 1 of 8 runs of its script. If the joining member had registered with the sources before they died, it waited 2.5 s for each of them in each of about 35 windows.
A peer whose request has timed out is now asked last, until it sends a message. Test: `GroupChangeTest.copyWaitsOnlyOnceForASourceThatHasDied`. A search of 300 seeds on the virtual clock had missed it, because a retention of two minutes has few windows.

**Later.** If two members were being replaced, and one remaining source and one joining member then failed, the change waited for one of them. A joining member that has finished its copy now becomes a source of the superseding change, from cluster version 7.
Tests: `PlacementPlannerTest.repairsAGroupThatLosesOneOfTwoSources…` and `GroupChangeTest.joiningMemberThatHasCopiedIsASourceOfTheNextChange`. See [the decision](../decisions/repair-convergence.md).
