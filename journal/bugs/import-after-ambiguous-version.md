# A script's import undid the ban of an ambiguous version

**Found by** an independent tester (a model) of the [fix that hides such versions](split-found-too-late.md) from the history. The import deleted an analyst's ban with only a warning.

**Cause.** An import compares consecutive listed versions, so the hidden version's changes counted as those of the script's next one.

**Fix.** A version whose predecessor is not listed does not count as the caller's.

**Test.** `ImportConflictTest.attributesNoChangeOfAnUnlistedVersionToTheCaller`.

**Cost.** Undoing the script's own changes in that version needs `--overwrite` too, and the refusal names only its author.
