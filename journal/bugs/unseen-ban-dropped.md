# A change dropped a ban that its author had not seen

**Found by** the project's own list of caveats (N11).

**Cause.** An upsert replaced its whole rule, and a source's import undid manual edits, whoever had written them.

**Fix.** Without `base_version`, a direct upsert conflicts if it narrows a rule that another token wrote last. A source's import conflicts if it narrows a rule that another token edited since that source's last import. People who share one token cannot be told apart, and the external contract gives a `--dir` import the active version as its base, so that case stays open. See [the decision](../decisions/asserted-rules.md).

**Tests.** `upsertNarrowsAnotherTokensRuleOnlyWithABaseVersion` and `sourceImportDropsAnotherTokensManualBanOnlyWithABaseVersion` in `AssertedRulesTest`. `ChangeResolverTest.localImportUnderASharedTokenDeletesAColleaguesBan` is an expected failure.

**Cost.** A feed stops at such an edit until someone confirms it. A program whose token gets another name needs `base_version` for its first narrowing of each rule.
