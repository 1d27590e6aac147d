# Adding a station failed all sweeps (K37)

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With one intake node down, `node add` made every sweep of all stations fail with 503 until the new node ran. Two healthy nodes became unready.

**Cause.** A replica of a new group answered only after two of its three peers had told it that it had no earlier incarnation.

**Fix.** `node add` records the new group as empty (`empty_group_ids`), and the planner skips it. The mark is removed when
[the group starts](empty-disks-vouch.md). A coordinator confirms no write to a group that is empty in its topology. A coordinator has only
topologies that a majority of the catalog has, so every later sweep pins one without the mark. A recovered catalog clears all marks, because it may have lost the epoch of a start.

In the first version, a group of three started while its station was still down, as a second tester (a model) found. It could neither store nor survive a restart.
A replica now counts toward the start only once it can acknowledge writes (`MembershipTest.startsNoGroupThatCannotStoreWithoutItsStation`).

| Alternative | Why not |
| --- | --- |
| One answering peer suffices | An old disk and a peer that missed the writes would form a read quorum |
| Placement avoids nodes that are down | It fails if too few others exist, if a node stops afterwards, or if several stations are added before they start |

**Tests.** `SweepTest.readsNoEmptyGroup`, `MembershipTest.staysReadyWhileAnAddedGroupCannotStart`, `MembershipTest.confirmsNoWriteToAGroupThatSweepsSkip` and `GroupAdoptionTest`.

**Cost.** The first scans of an added station are confirmed only after one more change of the catalog.
