# Workers ended in a loop after the finalization (K130)

**Found by** an independent tester (a model). A catalog of 300,000 names with seven common words each fitted under the old matcher. The finalization republished it under the new one, and no worker could index that.

**Cause.** `MatcherUpgrade` appended its version without the size check of a rule change. The activation's timeout counted the delta's bytes, and that delta is empty.

**Fix.** `UpgradeSizes` measures the rules under the new matcher, off the slot for writes. The finalization is refused above the limit, while a rollback is still possible.
The republication measures too, because a restore or a concurrent change also leads to it. If the rules do not fit, they keep their matcher, the leader logs that and sets a gauge, and each later change tries again.
The sizes are kept for each rule, since a request has at most 60 s: a repeated finalization continues where the last one ended.

The same mistake was in `CompiledSizes`, which measured removed rules under the newest matcher whatever the base had, and in `ChangeCache`, which kept sizes across a change of the matcher.

**Tests.** `MatcherUpgradeTest.refusesTheFinalizationUntilTheRulesFitUnderTheNewMatcher` and `keepsTheOldMatcherWhileTheRulesDoNotFitUnderTheNewOne`.
The script assumes 0.4.0, so an adapted copy ran with 0.5.0 and 24,000 names, since 0.5.0 accepts only about 38,000 of them. The finalization was refused after 18 s, and screens still blocked.
After a deletion of rules it succeeded in 3 s, and no worker exited. That copy was not run on a build without the fix.

**Cost.** A finalization compiles every rule once on the leader.
