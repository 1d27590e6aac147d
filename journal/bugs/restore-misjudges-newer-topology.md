# A restore misjudged which topology is newer (K145)

**Found by** an independent tester (a model).

**How it showed.** `--version-floor` closed a reopened station, although the witnesses knew better. After two forced recoveries, a restore dropped `require_approval` and an approved schedule.

**Cause.** The first ignored the witnesses' epoch. The second trusted it, although a forced recovery takes its epoch from the clock.

**Fix.** Both ask `Lineages.descendsFrom`, which also compares the original catalog id. Two forced recoveries from records that are older than the backup still pass for newer.

**Test.** `CatalogRecoveryTest.restoreWithAFloorKeepsTheStationsOfTheWitnesses` and `secondForcedRecoveryDoesNotDescendFromABackupThatItNeverHad`.
