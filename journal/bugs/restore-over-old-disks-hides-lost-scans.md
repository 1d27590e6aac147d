# A restore over disks that precede the backup hid lost scans

**Found by** an independent tester (a model).

**How it showed.** All machines returned to snapshots, and a later backup was restored with `--version-floor`. Sweeps and recalls succeeded with 0 of 100 confirmed scans.

**Cause.** The restore assumed a loss of scans only without any record of the backup's catalog, although it had found every record to be older than the backup.

**Fix.** Such a restore refuses earlier sweeps until `accept-loss`, as one on new disks does.

**Test.** `ClusterIdentityTest.restoreAssumesALossOfScansOnlyIfTheRecordsPrecedeTheBackup`.
