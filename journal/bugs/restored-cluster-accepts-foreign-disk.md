# A restored or recovered cluster accepted another cluster's disk

**Found by** independent testers (models), and by reading for the added replica and the second recovery.

**How it showed.** An intake node of a restored cluster joined with a sibling's scans. Between a forced recovery and `accept-loss`, any foreign intake disk joined, and its peers declared their scans lost.
The disk of a restored copy with the same addresses halted the catalog. A replica followed the later generation of a restored copy. After two recoveries from older records, a restore ignored its backup's stations.

**Cause.** No id named a cluster's disks. `original_catalog_id` names a rule history, which copies share.

**Fix.** A [cluster id](../decisions/cluster-identity.md), and a list of the epochs that recoveries have skipped.

**Tests.** `ClusterIdentityTest`. `UnrelatedWitnessTest.recordOfARestoredCatalogOnTheSameMachinesStopsTheCatalog` now gives its record a predecessor, as a restore after a forced recovery does. Without one it is the copy that must not halt the catalog.

**Cost.** Four fields of the lineage, from cluster version 7. After a forced recovery without any record, silent nodes wait for the restore. Without a backup, the operator deletes their witness files.
