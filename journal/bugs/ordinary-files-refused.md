# Files with `NA1993` or a column of remarks were refused

**Found by** an independent tester (a model) (K148).

**Cause.** Only the prefix `UN` and the exact field names were known.

**Fix.** `NA` and `ID` count as `UN`, and the rule keeps its text. The headers for notes, remarks and comments add to the note, also beside a `note` column, as in an export.

**Tests.** `ChangeResolverTest.naAndIdNumbersNeedTheFinalization` and `RuleFileTest.readsColumnsOfRemarksAsTheNote`.

**Cost.** The prefixes need cluster version 7, because workers of 0.5.0 cannot compile them.
