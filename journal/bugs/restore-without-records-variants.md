# Three variants of a recovery without records hid a loss

**Found by** an independent tester (a model), on real processes. Each was the remainder of an earlier fix.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After the loss of every disk, a restore whose procedure was started twice let sweeps return 0 of 100 scans | It inferred new disks from the absence of records, but the first attempt had left some | It asks whether the records are of the backup's catalog | `CatalogRecoveryTest.restoreAfterTheLossOfEveryDiskReportsTheLostScansAndKeepsTheSettings` |
| A sweep that started after the recovery omitted lost scans that were dated ahead | The refusal ended at the recovery's time, but a scan can be 15 minutes ahead | It ends 15 minutes later | `RecoverCommandTest`, which had expected the earlier end |
| After a forced recovery on empty disks, a routine import became the whole catalog, and a listed party cleared | Only a recorded version counted as lost | Any reserved version number counts | `CatalogRecoveryTest.catalogThatWasForcedWithoutRecordsStartsANewHistoryOnlyWithBaseVersionZero` |

**Cost.** Sweeps of the first 15 minutes after such a recovery need `accept-loss`. A forced recovery of a cluster that never had rules needs `--base-version 0` for its first import.
