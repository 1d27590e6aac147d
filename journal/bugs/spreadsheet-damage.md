# A spreadsheet changed a ban, and the import accepted it (K6)

**Found by** an independent tester (a model) of the rule files. Opening and saving an export turned `.223` into `0.223` and the CAS number `75-09-2` into a date. `#NV` was published
as a name, and `ivory/rhino horn` as one keyword that matched neither.

**Causes.** An export escaped only formulas. An import knew only English error values and two date formats, and neither the full-width bar nor a slash without spaces.

**Fix.** `SpreadsheetValues` describes both directions. An export escapes every cell with a digit whose other letters are only month names, currencies or the marks of exponents
and times, except integers of up to 11 digits, and also booleans and error values. An import refuses unescaped dates, times and error values in any language, and says how to write them literally.

| Option | Result |
| --- | --- |
| Escape every cell with a digit | Rejected: it changes nearly every id for programs that read exports |
| Escape the `hs_prefix` `0507` | Rejected for the same reason. Without its zero, it is already refused |
| Refuse a slash in a name | Rejected: 23 of the 9,130 OFAC names have one. Matching tries the parts instead |
| Refuse month names in ids | Rejected: `set-12` and `out-10` are Portuguese dates, and a changed id loses no ban |

**Check.** 12,003 generated number-like and date-like texts were exported, and converted to CSV and xlsx by LibreOffice with "detect special numbers" in English, German, French and Japanese.
None came back changed. Two dates with a weekday were converted, and the import refused their cells. A file of the OFAC names parses.

A second tester (a model) then found Turkish and Hungarian booleans, `5 Ft`, `Fehler:502` and an error value inside a list. They were added, with the weekdays. The words
cover about twenty languages; another language's are not escaped.

Leaving ids such as `r100` alone then exposed the keyword `R22`, which South African settings read as money, as a third tester (a model) found. A name or keyword
with a capitalized symbol of up to two letters beside a number is now escaped.

**Cost.** A keyword cell with a slash between words, or a text that looks like a date, now needs its escape, also in an export of 0.2.0.

**Tests.** `RuleFileTest`: 43 new cases failed before the fix.
