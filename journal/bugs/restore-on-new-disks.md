# A restore on new disks hid the lost scans, and shortened the retention

**Found by** an independent tester (a model).

**How it showed.** After the loss of every disk and a restore, a recall succeeded with no rows. `retention_s` fell back to the cluster file's first value, so new scans were purged early.

**Cause.** The restore reported a loss only if the cluster file omitted stations, and took the backup's retention only over disks of 0.1.0.

**Fix.** Without any record, a backup with a started group marks the stations as lost, until `catalog accept-loss`. A setting whose value the backup's catalog had replaced gets the backup's value. Any other value was chosen for the new cluster, and stays.

**Test.** `CatalogRecoveryTest.restoreAfterTheLossOfEveryDiskReportsTheLostScansAndKeepsTheSettings`.
