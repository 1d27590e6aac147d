# The backup of a clone gave one version number two meanings (K92)

**Found by** an independent tester (a model).

**How it showed.** A clone and its original each reached version 1002. The clone's backup restored into the original, and a recall since 1002 omitted a banned parcel.

**Cause.** A restore compared only `original_catalog_id`, which a clone inherits.

**Fix.** Each recovery adds the lost catalog's id and its range of version numbers to `CatalogLineage.earlier_versions`. A restore refuses a backup if two different catalogs have overlapping ranges. A standby whose numbers follow the original's is accepted. A backup of 0.5.0 has no list, but its own range follows from its `version_floor`.

The first version recorded a restore's floor as its backup's range, and an independent tester (a model) got a cluster to refuse its own backup. `acceptsEveryBackupOfItsOwn` now tries random histories.

Comparing content hashes would miss a backup that ends below the witnesses' version. Copies of a catalog's disks share its id, and stay undetected.

**Test.** `CatalogRecoveryTest.acceptsTheBackupOfACloneOnlyIfItsVersionsFollowThisCatalogs`.
