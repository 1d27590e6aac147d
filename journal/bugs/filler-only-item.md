# A new rule could have an item that matches nothing

**Found by** an independent review (a model) of the journal. A `party` or `keyword` of only a tatweel or a Hangul filler was accepted.

**Cause.** Such letters fold to nothing since [matching was widened](../decisions/wider-matching.md). Validation allows them so that stored versions load, and new changes had no check of their own.

**Fix.** The leader refuses an added or modified rule with such an item. Rollbacks and unchanged rules are exempt.
A dry run still accepted the file that its import then refused, so `Publisher` makes the same check.

**Test.** `RuleChangeTest.refusesAnItemOfOnlyFillerLettersExceptInARollback`, which failed before the fix. On real processes the change got 200, and now gets 400.
`PublisherTest` failed before the second fix: the dry run exited with 0, and now with 1.

**Cost.** To edit a stored rule that has such an item, remove the item. The error names the rule and no line.
