# A 0 for an empty cell disabled a ban

**Found by** an independent tester (a model), in the fixes for 0.6.0. `un_number` 0, `max_weight_g` 0 and the keyword `0.0` were accepted beside a party.

**Cause.** The check for placeholders covered three fields and only `0`.

**Fix.** The catalog refuses the first and the last. A CSV or xlsx file that is no export needs `'0` for that weight.
So does a `max_value_cents` of 0. The first fix accepted that if another row left the column empty, because a declared value of 0 is an ordinary thing to inspect.
But one row that someone adds to a program's file then lets every placeholder pass, and nothing else in a file tells the two apart.

A tester then filled the empty cells of an export, and the absent fields of a JSON feed, with 0. An import now accepts those only if the catalog's rule has that bound.
JSON has no escape, so a new `max_value_cents` of 0 stays valid there. A serializer that fills it fills `max_weight_g` too.

That check first used the active version, so an export was refused once a colleague had deleted such a rule. It now uses the export's version, as does the check of array elements (`RulesCommandIT.acceptsAnExportedZeroBoundThatALaterVersionDeleted`).

Another showed that a spreadsheet stores a typed `'0` as the text `0` with the style `quotePrefix`, so the advice failed in xlsx. The reader now restores that quote.

**Tests.** `RuleWorkbookTest.readsAZeroBoundOnlyIfItWasTypedWithAQuote`, `RuleFileTest.rejectsAZeroBoundInAnExportOrJsonUnlessItsRuleHasIt`, `NewItemsTest.refusesTheUnNumberZeroBesideAnotherCondition`, `RuleFileTest.rejectsAMaxWeightOfZero…`, and `rejectsAMaxValueOfZero…`.

**Cost.** A file that means either bound beside another condition must add the `'`.
