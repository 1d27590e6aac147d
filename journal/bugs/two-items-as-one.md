# Two items still imported as one

**Found by** the project's own list of caveats (N10).

**Cause.** Each input equals a valid one with another meaning.

**Fix.** An import refuses a new name or keyword in a JSON array that it would refuse in a cell. A CSV file is refused if every row has surplus fields, and a value that may have continued in a following condition. From matching version 6, each side of the party `Velmatek, Quorvane` also matches as a whole name, and each side of `ivory, rhino horn` as a whole description. A semicolon or line break counts like the comma.
Matching a side inside a longer field if it ends with an organization word was tried, and reverted: an independent tester (a model) showed that OFAC's `…, AND SECURITY SERVICES` then blocked unrelated companies.
These are not refused:

| Input | Why it is not refused |
| --- | --- |
| `["ivory, rhino horn"]` over HTTP or Java | Programs were told to use an array for one phrase, and the external contract accepts any phrase. The catalog cannot refuse it without also refusing the escaped cell. Matching each part anywhere would make `Horses, live` ban `live`: as keywords, the 565 short HS descriptions with a comma or semicolon would then match 95 descriptions each instead of 1.4 |
| The party `Velmatek, Quorvane` | It is the contract's `FAMILY, Given` |
| `8471,41` typed with a decimal comma | The workbook stores the same bytes as for the existing code `8471.41` |

**Tests.** `RuleFileTest.rejectsAnArrayElementThatMayBeSeveralItemsUnlessItsRuleHasIt` and `rejectsARowThatAnUnquotedSeparatorHasShifted`. `NewItemsTest.acceptsTwoItemsThatEqualAnOrdinaryOne` is an expected failure.

**Cost.** A JSON file needs a space instead of the separator in a new phrase. A file whose data rows alone end with a separator is refused if each has a party directly before a keyword.
