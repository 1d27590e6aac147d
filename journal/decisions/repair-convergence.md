# Repairs that end

**Problem.** The planner stalled in seven known states (K137, K138). Each had been reached on real processes.

## Two sources fail during a copy

| Option | Result |
| --- | --- |
| Supersede the change, and take the leaving source back | Not built. That source lacks the rows of the pending epoch, so a copy would need two source quorums, and a new format |
| Count a joining member that has finished as a source | Not built. Its report is not in the catalog, and it may lose its disk |
| **Complete the change with fewer than W copies** | Chosen. Fewer than a source quorum lack an earlier row, so one of the two failed sources has it. An ordinary change then replaces both |

`models/group.pml -DFAILED_SOURCES` lets any source go without a report. It found no error in these scenarios, and fails if one more source is counted:

| Scenario | Restart | States |
| --- | --- | --- |
| One replacement in 4, 3, 2 | Yes | 8.6 million |
| 3, 2, 2, also with purges | Yes | 3.3 million |
| 2, 2, 1 to 4, 3, 2 | Yes | 5.8 million |
| Removal and return of a member, also by superseding | No | 8.2 million |
| Two successive replacements in 4, 3, 2 | No | 41 million |
| Two members at once; 6, 4, 3 to 4, 3, 2 | No | 0.9 and 2.7 million |

Two successive replacements were first unfinished after 7 minutes and 5 GB. A later run with more memory ended without an error, after 41 million states, 434 s and 7.7 GB. `models/check` has that scenario, and three small ones.

A wrong guess: the planner's tests passed, but the real cluster then started no repair. With two members dead since the start of the epoch, the survivors cannot register in it, and so reported no ready group. A source needs no registration.

The rule does not cover a change of two members in which one remaining source and one joining member fail. That was later built with the second option. Its objection applies to every completion too, which also trusts a report: a member that has lost its disk since recovers as a source, from the other sources.
The member lacks no earlier row, so the source quorum stays as it is. `models/group.pml` does not have this step. If no copy can finish because three of the four first members are down, the change still waits, as any repair does.

## A group that cannot start

An added group is *empty* until a read quorum is ready, and writers ignore its acknowledgements. So it gets other members under a new epoch, without a copy.
That is planned one epoch earlier, like any change, and the group cannot start meanwhile. Only [a forced recovery](../bugs/recovery-keeps-stale-groups.md) forgets which groups are empty.

## Which groups are small

The quorums alone cannot tell a reduced 2, 2, 1 from a chosen one. Neither can the station counts: a cluster that grew from two nodes looks like one with chosen quorums.
So `default_size_group_ids` records the reduction. Before cluster version 7 nothing is recorded. The station counts do prove the opposite case, because no group is created with more stations than replicas: such a group, and each other changed one of at least its size, counts as reduced.
That misses only a cluster whose groups were all created with at most as many nodes as it was reduced to. Test: `PlacementPlannerTest.growsAGroupThatWasReducedBeforeTheUpgradeWasFinalized`.

## Evidence

`PlacementConvergenceTest` generates deaths, additions, decommissions, their cancellations and failing disks, with and without zones. It tracks the holders of each row, and checks every read quorum and the status in each round.
Its deaths always leave a read quorum of complete members. The build runs 150 seeds, and `-Dplacement.seeds=N` more.
