# A forced recovery beside old witness disks purged confirmed scans

**Found by** an independent tester (a model) who attacked the fix of K78.

**How it showed.** Most witnesses returned on disks from before an increase of the retention, while the intake nodes were down. After a forced recovery, those purged all 100 scans by the old retention.

**Cause.** The retention was marked as unconfirmed only if most witnesses had no record. An old record counted.

**Fix.** Every forced recovery marks it. A node that missed a decrease brings the longer retention back, which loses nothing.

**Test.** `CatalogRecoveryTest.forcedRecoveryLeavesTheRetentionUnconfirmedDespiteAMajorityOfRecords`.
