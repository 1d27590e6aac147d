# A restore into a smaller cluster added the retired stations

**Found by** an independent tester (a model) of the operator's tools. A new cluster kept four of eight stations at their addresses. After the restore all eight were members, and every sweep of all stations got 503 for good.

**Cause.** One equal intake node counted as proof that the cluster file was only out of date.

**Fix.** If no node remembers an earlier catalog, the restore adds the missing stations only if the file can be an outdated copy. It then has a token of the backup, and lacks only stations with a group of their own, as `node add` creates them.

A second tester (a model) found that the stations returned if a node was down at the new cluster's first start. Its id in the lineage counted as a memory of an earlier catalog. Only a recorded epoch or unrecorded history counts now.

**Rejected.** Never adding them without survivors. The survey cannot ask a node that an outdated file omits, and that node may still have scans.

**Tests.** `CatalogRecoveryTest.restoreIntoANewClusterAddsNoRetiredStation` and `restoreAddsNoRetiredStationIfTheFirstStartMissedANode`.

**Cost.** After the loss of every disk, an outdated file whose tokens were all replaced needs `node add` for its missing stations.
