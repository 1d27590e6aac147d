# A visible number was refused as hidden

**Found by** an independent tester (a model), in the fixes for 0.6.0. 2500 was refused under `[=0]"";General`. Release 0.5.0 imported it.

**Cause.** Every section of a format with a condition was tested.

**Fix.** `NumberFormats` evaluates the conditions, and tests the one section that applies.

**Tests.** `RuleWorkbookTest.readsNumberThatTheSelectedSectionDisplays`.

**Cost.** None.
