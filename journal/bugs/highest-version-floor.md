# The highest version floor made later backups unrestorable

**Found by** an independent tester (a model) of the operator's tools, who followed the advice to guess high. After `--version-floor 1000000000000`, no later backup could be restored into a new cluster.

**Cause.** The floor had to be at least the backup's version, and at most that constant. **Fix.** The constant now limits the distance from the backup's version.

**Test.** `CatalogRecoveryTest.backupAfterTheHighestFloorCanBeRestoredWithoutSurvivors`. **Cost.** None.
