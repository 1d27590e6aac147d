# An unquoted comma moved part of a name into the next column

**Found by** an independent tester (a model) of rule files, as a lead. Under the header `id,action,party,keyword`, the row `a,block,Acme Co., Ltd.,` was imported
with the keyword `Ltd.`, so the ban needed that word in the description.

**Cause.** Surplus fields were ignored if they were empty, because some programs end each row with a separator.

**Fix.** `RowShiftDetector` refuses a row with surplus fields if a value directly follows another, and the row is the only one, is longer than some other row, or only that field starts with a space.
The first version compared with the first row alone and ignored numbers. A tester (a model) of the fix shifted the first row, and wrote a weight as `2,500`.
The second version looked only at a row's first two adjacent values, and another tester put a country before the name.

**Cost.** A row that ends with a separator is refused if it has two adjacent values and no other row does likewise.

**Limit.** A row that omits as many trailing fields as it has stray commas is well-formed, and means what it says. So does a file whose rows are all shifted alike, with no space.

**Tests.** `RuleFileTest.rejectsARowThatAnUnquotedSeparatorHasShifted` and `acceptsATrailingSeparator`.

## The same tester's other leads

| Lead | Outcome |
| --- | --- |
| The export of the keyword `#E;` did not import | Escaped characters were masked with `_`, which an error name can hold. Fixed; `importsTheExportOfAKeywordWithPunctuation` |
| `象牙・犀角` and `ivory • horn` were one keyword | Refused as ambiguous. The cost is that a phrase like `リチウム・バッテリー` needs a backslash. A name keeps its `・` |
| The unquoted scorer setting `1.10` arrives as `1.1` | Not changed. It is a number in YAML, and stored scorer digests cover that form, so the original text would no longer match an upgraded cluster's digest |
