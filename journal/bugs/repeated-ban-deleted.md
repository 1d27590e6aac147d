# A revert or schedule deleted a repeated ban, and a second stage could never apply

**Found by** an independent tester (a model) (K95). A colleague's identical upsert was acknowledged, and an earlier schedule then deleted the rule. Two schedules of one rule were both approved.

**Cause.** The version of an identical upsert had an empty delta, which is all that conflict checks read. An approval looked at versions, but not at other schedules.

**Fix.** A version stores the ids that an edit or a merge repeated. The approval of a schedule is refused if the earlier of it and another would invalidate the later. See [the decision](../decisions/asserted-rules.md).

**Tests.** `AssertedRulesTest` and `ChangeSequenceTest`.

**Cost.** A field in each version from cluster version 7. Two stages of one rule still need two ids.
