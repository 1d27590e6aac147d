# A 0 for an empty cell disabled a ban

**Found by** an independent tester (a model), in the fixes for 0.6.0. `un_number` 0, `max_weight_g` 0 and the keyword `0.0` were accepted beside a party.

**Cause.** The check for placeholders covered three fields and only `0`.

**Fix.** The catalog refuses the first and the last. A CSV or xlsx file that is no export needs `'0` for that weight; JSON has no empty cells, so it is exempt.
A declared value of 0 is an ordinary thing to inspect, so `max_value_cents` needs `'0` only if no row leaves that column empty: a program that fills empty cells fills them all.
A program's file to which someone has added a row with an empty cell still passes.

**Tests.** `NewItemsTest.refusesTheUnNumberZeroBesideAnotherCondition`, `RuleFileTest.rejectsAMaxWeightOfZero…`, and `rejectsAMaxValueOfZero…`.

**Cost.** A file that means `max_weight_g` 0 must add the `'`, and so must one that sets `max_value_cents` in every row.
