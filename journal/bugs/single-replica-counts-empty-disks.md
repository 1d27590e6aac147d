# Empty disks vouched for a single catalog replica

**Found by** an independent tester (a model) of the catalog, by reading. A developer (a model) reproduced it on the virtual clock.

**Cause.** [The check](single-replica-old-disk.md) passed at the first majority of answers. If some came from emptied disks, the nodes that had recorded the lost change could all be among the rest.

**Fix.** While the silent and the empty nodes together are a majority, the check waits for another 10 s.

**Rejected.** Waiting without a limit. A current disk gets the same answers as an old one, and P7 promises that it serves once it reaches most other nodes. An old disk on the only replica is beyond the assumption of P2, and
[a later node](unverified-restart.md) still stops it.

**Test.** `UnrecordedChangeTest.checkOfASingleReplicaWaitsForLateNodesBehindEmptyDisks`. **Cost.** That wait.
