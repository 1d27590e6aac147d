# `--source` did not restore a ban that its file listed again

**Found by** an independent tester (a model) (K94). The feed's file had an export's header, and its import exited with 0.

**Cause.** The digest made the import a three-way merge, which skips each row that equals the exported one.

**Fix.** The rules of the source are always compared with the newest version. The digest only tells which changes of other tokens the author has not seen.

**Tests.** `AssertedRulesTest.sourceFileWithAnExportsDigestStillAssertsAllItsRules`.

**Cost.** Such an import no longer keeps the source's later rules. It deletes its own token's, and conflicts with another's.
