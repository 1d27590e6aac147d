# A recall failed if the coordinator of one part could not reach the catalog

**Found by** an independent tester (a model). With one of three coordinators partitioned from the catalog, 5 of 5 recalls through a healthy coordinator got 503 `CATALOG_UNAVAILABLE`,
in both of two runs. That breaks P7, but gives no wrong answer.

**Cause.** A part loads its delta on its own coordinator, and its root made that part's failure the recall's.

**The same mistake elsewhere.** A part of any sweep pins if its root has a newer topology, so after one drain plain sweeps failed too. A recall's part also pins when its workers drop its version.

**Fix.** A part that needs the catalog reports its silence to the root, which moves it as it does [for silent replicas](partitioned-coordinator-sweeps.md), with the same tolerance.
A part that has run for long fails before that tolerance ends, so a root also moves a part that fails with `CATALOG_UNAVAILABLE`, once to each machine.

| Option, none built | Why not |
| --- | --- |
| Move on the failure alone | It takes 3 s, which is longer than many deadlines |
| Fail early, and move on that | A catalog that pauses briefly for all coordinators would fail a recall that could have waited |
| Move when the delta is late | A large delta is late on every coordinator |

**Tests.** In `PartitionedCoordinatorTest`, `recallAvoidsACoordinatorThatCannotReachTheCatalog` and `sweepAvoidsACoordinatorThatCannotFetchItsRootsTopology`; `SweepRootTest.movesAPartThatFailsWithoutTheCatalog`.
On real processes, with deadlines of 0.4, 2 and 30 s, 9 of 9 recalls failed before the fix and none after it.

**Cost.** `Progress` has a new field. While the partition lasts, each such recall takes an eighth of its deadline longer, and about 1 s at most.
