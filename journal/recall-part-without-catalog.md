# A recall fails if the coordinator of one part cannot reach the catalog (open)

**Found by** an independent tester (a model). With one of three coordinators partitioned from the catalog, 5 of 5 recalls through a healthy coordinator got 503 `CATALOG_UNAVAILABLE`,
in both of two runs. That breaks P7, but gives no wrong answer. Sweeps and rule changes succeeded.

**Cause**, from reading. A part loads its delta on its own coordinator (`DeltaService`). `PartRouter` ignores whether that coordinator reaches the catalog, and `ExchangeSource` does not move
a part that cannot load its delta.

**Not fixed.** The part could report this to its root and move, as it does for `lacks_replicas`.

**Test.** `PartitionedCoordinatorTest.recallAvoidsACoordinatorThatCannotReachTheCatalog` is an expected failure.
