# The checker disagreed with the engine on a stripped name

**Found by** the property tests, on 2 of 20 further seeds. The engine matched `Dr. Osvin` with `& M/s & Co., Osvin`, and the checker did not.

**Cause.** No leading legal form is removed after an `&`. The engine forgets each `&` when it strips a field of its titles, the checker kept it, and the specification was silent.

**Fix.** The engine's reading is the wider one, and that of released matching versions, so the specification and the checker follow it.

**Test.** `MatchingVersion6Test.removesALegalFormAfterAnAmpersandFromAStrippedField`.

Afterwards, engine and checker agreed in 11 further rounds of every comparison, and in 51 rounds of those for version 6, each with new seeds. Two other properties failed in those rounds:

| Input | Finding |
| --- | --- |
| `Company Grp & Int'l P Ltd` against `Int'l, Grp` | Only version 5 matches, because it takes `l P` for the legal form LP. Version 6 reads `Int'l` as one word, and is right |
| Fuzzy `Ra'd O'Brien` against `Ra'd Peter O'Brien` | Both matchers clear it. A space between two single letters is soft, so the item is one word. Not fixed |
