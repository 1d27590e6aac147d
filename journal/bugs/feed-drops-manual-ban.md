# A feed deleted a manual ban after another import of its source

**Found by** an independent tester (a model), in the fixes for 0.6.0. A feed's older proposal, or a colleague's export, made a manual ban count as the feed's own. A ban that a revert had restored was never protected.

**Cause.** The check stopped at the source's newest replacement, whatever its base or kind, and skipped restorations.

**Fix.** A replacement stores its base and whether it is an export. The check stops at the base of the feed's last file, and counts every other token's write above it.

**Tests.** `AssertedRulesTest.manualBanStaysUnseen…` and `feedConflictsWithABanThatAnotherTokenRestored`.

**Cost.** After another token reverts a feed's import, the feed needs one confirmation to delete the restored rules again.

## Files of other tokens, and versions from before the upgrade

The project's list of known issues kept two triggers. A colleague's file with `--source` and no digest counted as the feed's last file, and a version of 0.5.0 was skipped because it has no intent.

**Fix.** Only the sender's own file counts as the last, and a version without an intent counts as an edit. A proposal still accepts any token's file, because analysts take turns under `require_approval`, and the approver sees the diff.
Without that exception, four tests of proposals got conflicts.

**Tests.** `feedConflictsWithABanThatAnotherTokensFileAdded`, `feedConflictsWithABanFromBeforeTheFinalization` and `feedsNewTokenDropsEarlierRulesFromItsSecondFile`.
`sourceImportDropsAnotherTokensManualBanOnlyWithABaseVersion` began with one token dropping another's rule, which is now the conflict.

**Cost.** A feed whose token gets another name needs one confirmation if its first file drops a rule. Until its first file after the finalization, so does dropping a rule that another token wrote last.

## A feed conflicted with its own version

**Found by** an independent tester (a model). Under 0.5.0, an analyst edited a feed's rule and the feed overwrote it. After the upgrade, the file that dropped that rule was refused, with its new bans.

**Cause.** No version of 0.5.0 counts as the last file, so every earlier write of another token counted as unseen.

**Fix.** A rule is seen if the feed's token wrote it last, in a version without an intent.

**Test.** `feedDropsARuleThatItOverwroteBeforeTheFinalization`.
