# A second recovery used a version number again

**Found by** an independent tester (a model) of the operator's tools. Version 1002 meant two rule sets after a second restore whose survivors had missed the first change after the first.

**Cause.** The margin for unrecorded versions counted from the highest recorded one, but those versions follow the earlier recovery's floor.

**Fix.** It counts from the higher of the two.

**Test.** `CatalogRecoveryTest.secondRecoverySkipsTheUnrecordedVersionAfterTheFirst`.

**Cost.** Each such recovery skips a further 1,000 numbers.
