# An export with --source deleted a later ban

**Found by** an independent tester (a model), in the fixes for 0.6.0. Two people shared a token. One imported an edited export with `--source`, which deleted the other's later ban. Release 0.5.0 kept it.

**Cause.** A source's file is no longer merged, and `UnseenBans` trusted the token's own versions.

**Fix.** With a digest, every later version is unseen. Exempting the token's own imports of the same export was rejected, because two people can start from one export.

**Tests.** `AssertedRulesTest.sourceExportConflictsWithEveryLaterBanOfItsOwnToken`. `sourceFileWithAnExportsDigestStillAssertsAllItsRules` expected such a deletion, and now drops and lists again an exported rule.

**Cost.** A feed that keeps an old export's header gets a conflict when it drops a rule that it added later. Removing the header ends that.

## The export of a lost version

An independent tester (a model) repeated lost edits after a restore by importing an export with `--source`. It deleted a ban that the feed had added since, because an unknown digest was taken to follow the feed's last file.
Such a file has now seen only what its token's last such file listed. `exportOfALostVersionConflictsWithABanThatTheFeedAddedSince` shows it. The cost is one confirmation if the first such file drops a rule.
