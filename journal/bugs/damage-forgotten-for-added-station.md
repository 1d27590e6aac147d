# A node forgot its disk's damage before it learned of an added station (K61)

**Found by** an independent tester (a model) who followed up other testers' leads.

**How it showed.** Three intake nodes with a deleted segment started before the catalog, and a sweep of an added station answered 200 with 1 of
100 scans. In a second case `accept-loss` was used up, and the added group asked for it again.

**Cause.** A node cleared its damage, and its acceptance of a loss, once all groups that it knew had recovered. Those were the cluster file's.

**Fix.** No group recovers [before the catalog's topology is known](cluster-file-groups.md). A stale or empty catalog can lack a group too, so clearing
the damage now sets the durable `lost_rows` flag of every other group that the disk has state for.

**Tests.** `LostDisksTest.remembersDamageForAGroupThatItLearnsLater` and `acceptsTheLossOfAGroupThatTheClusterFileLacks`.

**Cost.** None beyond that of ignoring the cluster file.
