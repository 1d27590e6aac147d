# A spreadsheet cut a long list of names

**Found by** an independent tester (a model) of the operator's tools. An export with 4,000 names in one rule was saved by LibreOffice, and its import dropped the later names.

**Cause.** Spreadsheets cut a cell at 32,767 or 65,535 characters, and what remains is a valid list.

**Fix.** A cell of exactly such a length is refused. An export that would have it appends `|`. Refusing every list that shrinks was rejected, since analysts do remove names.

**Test.** `RuleFileTest.rejectsAListThatFillsASpreadsheetsCellButImportsItsExport`.

## A cell that is edited after the cut

It has another length, so the names were still dropped. An independent review (a model) of the journal pointed that out.

**Fix.** The import compares each modified list with the active one. It needs `--allow-mass-delete` if it has one of the last 100 items that fit into a cell, and at most a tenth of those after them,
provided that three or more are lost, or that the first has left a fragment. The first version required the very last item, which a tester (a model) of it removed to make room.
The second allowed none of the lost items, and another tester (a model) typed one in again.
The third accepted a list that has the first lost item too, since that fits into no cell. A further tester (a model) completed the cut name in a text editor, and lost 1,460 bans.
The fourth took that complete name for a fragment, and so refused the removal of one last name, as the next tester (a model) found.

**Tests.** `RulesCommandIT.refusesAListThatWasEditedAfterASpreadsheetCutIt`, which failed before the fix, and `TruncatedListsTest`. The case was also run on real processes, before and after.

**Cost.** Removing exactly those items on purpose needs the flag. A list whose author also removes or respells those 100 is taken for an intended edit, and a renamed rule for a new one.
