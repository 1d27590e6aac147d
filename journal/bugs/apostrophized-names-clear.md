# A name with an apostrophe cleared with a middle name

**Found by** further seeds of a property test. Under `fuzzy`, `Ra'd O'Brien` cleared `Ra'd Peter O'Brien`. A test of the fix showed the same for `Sa'id Tarvelli`.

**Causes.** The space between `d` and `O` counted as one between initials, so the name was one word. `Sa` counted as the legal form `SA`, so the name was no person's.

**Fix.** In matching version 6, an item has a further reading in which such a space is hard, unless both words are only initials. Making every space hard was rejected: `J. R. Tarvelli` would ban `J. R.`.
A legal form rules out a person only if a space or comma sets it apart.

**Tests.** `MatchingVersion6Test.matchesAMiddleNameBetweenTwoApostrophizedNames` and `matchesWhatVersion5Clears`.

**Cost.** Further phrases for such names, and no work for a row.
