# The planner threw, groups stayed small, or a node could not leave (K138)

**Found by** independent testers (models), except the last row, which `PlacementConvergenceTest` found at seed 4115.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A zoned cluster could not go from six nodes to five | Five members got the quorums of four | Majority quorums for the actual count: 5, 3, 3 |
| Groups stayed at two replicas, as "0 under-replicated", after two ids returned | Growth needed exactly one node outside the group | The topology records the reduced groups. They grow, and count as under-replicated until then |
| Two nodes that never started could not be removed | The planner skipped their group | [An empty group gets other members](stalled-group-change.md) |
| With R = N, a decommission never ended | A change had to keep R members | It keeps N − W + 1, and R is lower until it is complete. With W = 1, the group first gets a second copy |
| A new station took a shrunk group's 3, 2, 2 for good | Those counted as the operator's choice | A reduced or shrunk group passes no quorums on |

**Tests.** `PlacementConvergenceTest`, and in `PlacementPlannerTest`: `zonedGroupShrinksToFive…`, `decommissionsAMemberUnderAnyQuorums` and `newStationGetsTheDefaultQuorums…`.

**Cost.** One field of the topology, from cluster version 7. A group with W = 1 does not return to it.

**Reductions before cluster version 7** have no such field, and a group of two with the default quorums can be the operator's choice. The audit trail of 0.5.0 has each change of a group's replicas, though.
`finalize-upgrade` now marks each group of under four replicas that the trail shows with more (`GroupHistory`). Test: `FinalizeUpgradeTest.recordsAGroupThatWasReducedBeforeIt`.

**Chosen quorums grew**, as an independent tester (a model) found: the guess for cluster version 6, that a moved group which lacks exactly one node was reduced, also applied from version 7, and turned 3, 2, 2 on four nodes into 4, 3, 2.
It now applies only before the finalization. Test: `PlacementPlannerTest.keepsTheChosenQuorumsOfAMovedGroupThatLacksOneNode`.
