# A change that arrived before the restore became the whole catalog

**Found by** an independent tester (a model) of the operator's tools. During the recovery from the loss of every catalog disk, a client retried an upsert of one rule. It became
the first version, 200 banned parcels cleared, and the restore was refused.

**Cause.** An empty catalog that knew of lost versions applied an incremental change to the empty set.

**Fix.** It refuses with `NO_RULE_VERSION`, unless the change has `replace_all`, or `base_version` 0 as an import has. `allow_mass_delete` does not count, because a feed may always set it.

**Test.** `CatalogRecoveryTest.changeBeforeTheRestoreDoesNotBecomeTheWholeCatalog`. `importInsteadOfRestoreStartsAboveLostVersions` now sends what an import sends.

**Cost.** A program that reloads a lost catalog with plain upserts must add one of those fields.
