# A forced recovery applied the cluster file's first retention (K78)

**Found by** an independent tester (a model).

**How it showed.** The intake nodes were down during a forced recovery. They then purged all 100 scans by the file's 20 s, although the retention had been an hour.

**Cause.** Without a witness's record, the recovery took the retention from the cluster file.

**Fix.** Each scan store records the retention. A forced recovery without most records marks the catalog's as unconfirmed. A node then purges by the longer of the two, and reports its own, which the leader adopts. A retention of 366 days until a restore was the tester's proposal. It would have trusted a backup that can predate the increase, and made every watermark premature.

**Tests.** `RetentionBoundTest.keepsTheRecordedRetention…`, `RetentionReportsTest`, `CatalogRecoveryTest.emptyCatalogNeedsAForcedRecovery…`, and the tester's script.

**Cost.** One field in the state files and one in the topology, from cluster version 7. A node that missed a decrease restores the longer retention.
