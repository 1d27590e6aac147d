# A Java preview of a revert listed nothing

**Found by** an independent tester (a model).

**How it showed.** A `RecallRequest` whose proposal was a revert or a rollback succeeded with no rows.

**Cause.** Such a change has an empty payload, which means an ordinary recall.

**Fix.** Only an edit is accepted. The error names `previewRuleChange`, which returns the edits of any change.

**Test.** `PreviewTest.refusesAChangeWhoseRulesItDoesNotHave`.
