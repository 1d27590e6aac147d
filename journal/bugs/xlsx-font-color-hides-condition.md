# A font color hid a condition

**Found by** an independent tester (a model). A white 0 in `max_value_cents` narrowed a ban, although the sheet showed an empty cell. A conditional number format with `between` refused a value that it did not apply to.

**Cause.** The reader knew only number formats, and only comparisons with one operand.

**Fix.** A condition is refused if each channel of its font color is within 16 of its fill. Colors come from the cell's style, from `[White]` in its number format, and from conditional formats.
`between` and `notBetween` with two constants are evaluated. The colors of runs inside a cell, of table styles and of conditional formats in the sheet's extension list are not read.

The first fix took a palette color or a gradient for no color, which workbooks from openpyxl showed. An independent tester (a model) also found that it failed without the optional named styles,
and refused a white font whose fill came from a second conditional rule. Rules with one range and condition now count together.

**Tests.** `RuleWorkbookTest.rejectsConditionThatItsFontColorHides`, `rejectsNumberThatAConditionalFontColorHides` and five cases of `rejectsNumberThatAConditionalFormatMayHide`.

**Cost.** White text whose dark fill comes only from a table style or a conditional format is refused too.
