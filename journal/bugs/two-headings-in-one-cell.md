# Two HS headings in one cell were imported as one code

**Found by** an independent tester (a model) of rule files. The cell `93.01 93.02` became the prefix 93019302 with no warning, and parcels of both headings cleared.
So did `9301..9302`, `36 9301` and `36 93`.

**Cause.** `ListCell` took a space for ambiguous only before four consecutive digits. The nomenclature itself writes a heading as `93.01`.

**Fix.** Such a cell is refused, with the way to write either meaning. An export escapes the separator, so a stored rule of that form still imports.

**Cost.** The heading `93 06` is refused too, since it can be two chapters. So is `9306 30.10`, since a tester (a model) of this fix wrote `9301 93.02`.
`28 29 36` and `9301 36` are still one code, like the ordinary `93 06 30` and `9306 30`.

**Test.** `RuleFileTest.rejectsAmbiguousCellButImportsItsExport`.

Those two cannot be refused without `93 06 30` and `9306 30`, whose spaces the external contract ignores. `RuleFileTest.knownIssueAcceptsASlipThatEqualsAnOrdinaryFile` shows them.
