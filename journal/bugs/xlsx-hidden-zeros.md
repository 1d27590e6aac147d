# A zero that nobody saw became a condition

**Found by** an independent tester (a model) (K97). A hidden 0, or the 0 of an array formula, became `party=0` or `max_weight_g=0`, and the ban never matched.

**Cause.** The reader ignored `showZeros`, trusted POI's formatter for a format's zero section, and knew a formula only in the cell that stores it.

**Fix.** `NumberFormats` reads the section that applies, and a hidden or scaled number is refused. Each cell in the range of an array or data table formula counts as a formula.

**Tests.** Three tests in `RuleWorkbookTest`, from `rejectsNumberThatItsFormatHidesOrScales` on.

**Cost.** Colors are not read. The first fix refused a format with a condition if any section hid the value (xlsx-visible-number-refused.md).
