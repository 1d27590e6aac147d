# A feed deleted a manual ban after another import of its source

**Found by** an independent tester (a model), in the fixes for 0.6.0. A feed's older proposal, or a colleague's export, made a manual ban count as the feed's own. A ban that a revert had restored was never protected.

**Cause.** The check stopped at the source's newest replacement, whatever its base or kind, and skipped restorations.

**Fix.** A replacement stores its base and whether it is an export. The check stops at the base of the feed's last file, and counts every other token's write above it.

**Tests.** `AssertedRulesTest.manualBanStaysUnseen…` and `feedConflictsWithABanThatAnotherTokenRestored`.

**Cost.** After another token reverts a feed's import, the feed needs one confirmation to delete the restored rules again.
