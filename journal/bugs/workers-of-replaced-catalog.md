# Workers of a replaced catalog reported ready

**Found by** an independent tester (a model) of the catalog. After a recovery from disks of an earlier catalog, only the coordinators asked for a restart. Then every node was ready, and every screen got 504.

**Cause.** A running node ignores any other catalog than its first, and only a coordinator reported that.

**Fix.** Workers and intake nodes report it too, when a current replica of another catalog answers. Following the new catalog without a restart was rejected: their versions, pins and groups belong to the old one.

**Test.** `CatalogRecoveryTest.nodeThatOutlivesItsCatalogAsksForARestart`. **Cost.** None.
