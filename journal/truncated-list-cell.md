# A spreadsheet cut a long list of names

**Found by** an independent tester (a model) of the operator's tools. An export with 4,000 names in one rule was saved by LibreOffice, and its import dropped the later names.

**Cause.** Spreadsheets cut a cell at 32,767 or 65,535 characters, and what remains is a valid list.

**Fix.** A cell of exactly such a length is refused. An export that would have it appends `|`. Refusing every list that shrinks was rejected, since analysts do remove names.

**Left.** A cell that is edited after the cut has another length. The import's diff then shows the removed names.

**Test.** `RuleFileTest.rejectsAListThatFillsASpreadsheetsCellButImportsItsExport`.
