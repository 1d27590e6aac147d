# Hidden text and conditionally hidden numbers disabled a ban

**Found by** an independent tester (a model), in the fixes for 0.6.0. A keyword under `;;;`, or a 0 under a conditional `;;;`, became a condition.

**Cause.** Only a number's own format was read.

**Fix.** Text carries its format, and `ConditionalFormat` reads the rules that set a number format. It evaluates a comparison of the cell with a constant.

**Tests.** `RuleWorkbookTest.rejectsTextOnlyIfItsFormatHidesIt` and `rejectsNumberThatAConditionalFormatMayHide`.

**Cost.** A hiding rule with any other formula refuses every value in its range. Font colors are still not read.
