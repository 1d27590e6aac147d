# A note of two lines made every export fail to import

**Found by** an independent tester (a model), in the fixes for 0.6.0. The note's second line was `If sealed, inspect, then call customs`.

**Cause.** The check for stray quotes took any line with an action in the right position for a row.

**Fix.** The cell's first line and that line must each complete a row. An export puts `'` before each cell with a line break and an action, so that even a note that holds real rows imports again.

**Tests.** `RuleFileTest.readsANoteWithAnActionInALineThatIsNoRow` and `reimportsAnExportWhoseNoteResemblesRows`.

**Cost.** Release 0.5.0 keeps that `'` if it imports a newer export.
