# A recovery applied the cluster file's retention, and guessed the wrong groups (K60, and the catalog's part of K9)

**Found by** independent testers (models) of the operator's tools. After an edit of `retention_s`, a restore made every replica delete confirmed scans, and undid a
drain. A restore over disks of 0.1.0 left an added station's scans out of sweeps.

**Cause.** An empty catalog started from the cluster file, and copied selected fields of the recorded topology. It put all stations without a group into one group,
whereas `node add` had given each its own.

**Fix.** `FirstTopology` starts from the recorded topology. The file supplies the catalog's replicas, the addresses of nodes that answer there, and new nodes that answer
from an empty disk, so a stale file brings back no removed member or old address. Without records, the retention and groups come from the backup. Stations that
it lacks are placed one at a time, in the order of the members. That is a guess, which the intake nodes check against their rows.

Taking the longer of the two retentions was rejected: sweeps would then claim to cover scans that were already purged.

**Tests.** In `CatalogRecoveryTest`: `emptyCatalogKeepsRecordedRetentionAndMembers` and `restoreGivesEachStationThatTheBackupLacksItsOwnGroup`. **Cost.** None.
