# A 0 for an empty cell disabled a ban

**Found by** an independent tester (a model), in the fixes for 0.6.0. `un_number` 0, `max_weight_g` 0 and the keyword `0.0` were accepted beside a party.

**Cause.** The check for placeholders covered three fields and only `0`.

**Fix.** The catalog refuses the first and the last. A CSV or xlsx file that is no export needs `'0` for that weight; JSON has no empty cells, so it is exempt.
So does a `max_value_cents` of 0. The first fix accepted that if another row left the column empty, because a declared value of 0 is an ordinary thing to inspect.
But one row that someone adds to a program's file then lets every placeholder pass, and nothing else in a file tells the two apart.

**Tests.** `NewItemsTest.refusesTheUnNumberZeroBesideAnotherCondition`, `RuleFileTest.rejectsAMaxWeightOfZero…`, and `rejectsAMaxValueOfZero…`.

**Cost.** A file that means either bound beside another condition must add the `'`.
