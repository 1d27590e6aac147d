# A recall across lost versions reported no change (K87)

**Found by** an independent tester (a model).

**How it showed.** A version lifted a ban, a parcel cleared, and a restore lost that version. No recall listed the parcel.

**Cause.** The delta had only the surviving versions, and only its two ends were checked for a loss.

**Fix.** At a version by `(recovery)`, `VersionDeltaBuilder` ends the form of every rule before the skipped numbers. Those count as versions without rules, so the existing test for a milder verdict lists every flagged scan. A lossless recovery publishes no such version.

A refusal with `CONFIRMATION_REQUIRED` was the other option. It needs a new request field, and its only way forward is a sweep, which has a deadline and 2,000,000 rows. Listing needs no new message, and works for jobs. It costs a delta of the whole catalog, as a new matcher does.

**Test.** `CatalogRecoveryTest.recallTakesLostVersionsToHaveClearedEveryScan`, and the test after it.
