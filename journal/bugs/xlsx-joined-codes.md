# Two HS prefixes became one number

**Found by** a review (a model) of the xlsx reader, as a lead. With German or French settings, LibreOffice stored `8471,8473` as the number 8471.8473, and `84,85` as 84.85.
The import read them as the prefixes `84718473` and `8485`, so both headings, or both chapters, cleared. It also read a cell that displays `84,718,473` as `84718473`. The same texts in a CSV file were refused.

**Cause.** The reader removed grouping commas, and a workbook does not record which decimal separator was typed.

**Fix.** A numeric `hs_prefix` is refused if it displays a comma and has over four digits. In the format General, it is also refused if it has four or more decimals, or is two ascending pairs of digits.
Refusing every decimal was rejected, because `8471.41` and `84.71` are the usual ways to write a code. A `un_number` has at most four digits and no period, so validation already refused such lists.

**What cannot be detected.** `8471,41` and `93,36` with a decimal comma equal such usual codes. With Indian settings, LibreOffice stores `84,85` as a plain 8485.

**Cost.** Codes such as `28.44` and `8471.3091` need a text cell or a number format. Exports escape them.

**Test.** Five cases of `RuleWorkbookTest.rejectsNumberOfUncertainMeaning`, which failed before the fix.
