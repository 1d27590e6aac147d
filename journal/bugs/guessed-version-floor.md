# A low `--version-floor` reused version numbers

**Found by** a model that compared the manual's promises. "A version number never means two rule sets" relied on the operator's guess after the loss of every disk. Two restores of one backup with one guess also gave the same numbers.

**Cause.** The restore continued 1,000 above the guess, whereas a forced recovery continues above the time in milliseconds.

**Fix.** The restore does both. No catalog publishes a version each millisecond, so either a right clock or a right guess now suffices.
With neither, and no disk, nothing that exists differs from a cluster that lost fewer versions, so no fix is possible.

**Test.** `BackupTest.usesNoLostVersionNumberAlthoughTheFloorIsTooLow`. Six tests expected the guess plus 1,001. Four now expect a number above the clock, and two use a floor above it.

**Cost.** Version numbers have 13 digits after such a restore.
