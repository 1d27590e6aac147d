# A refused restore blocked rule changes

**Found by** an independent tester (a model) of the limits. A restore without `--version-floor` was refused only at its last page, and a ban then got 503.

**Cause.** Only the last page had the options.

**Fix.** Every page has the floor, and is refused if it needs one. Without survivors, that is the first page. If survivors know the backup's epoch but not its last version, it is still a later one, and the restore must be repeated with the floor.
Rule changes are blocked until then. `CatalogRecoveryTest.restoreThatIsRefusedAtALaterPageDoesNotBlockRuleChanges` is the expected failure.

**Test.** `CatalogRecoveryTest.restoreThatLacksAFloorIsRefusedAtItsFirstPage`.

**Cost.** None.
