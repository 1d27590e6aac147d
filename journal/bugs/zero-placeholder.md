# A 0 for an empty cell disabled a ban

**Found by** an independent tester (a model), in the fixes for 0.6.0. `un_number` 0, `max_weight_g` 0 and the keyword `0.0` were accepted beside a party.

**Cause.** The check for placeholders covered three fields and only `0`.

**Fix.** The catalog refuses the first and the last. A CSV or xlsx file that is no export needs `'0` for that weight; JSON has no empty cells, so it is exempt.
`max_value_cents` 0 stays accepted, because a declared value of 0 is an ordinary thing to inspect, and its file equals the damaged one.

**Tests.** `NewItemsTest.refusesTheUnNumberZeroBesideAnotherCondition`, `RuleFileTest.rejectsAMaxWeightOfZero…`, and the expected failure `acceptsAMaxValueOfZero…`.

**Cost.** A file that means `max_weight_g` 0 must add the `'`.
