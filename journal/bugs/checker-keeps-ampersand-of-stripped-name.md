# The checker disagreed with the engine on a stripped name

**Found by** the property tests, on 2 of 20 further seeds. The engine matched `Dr. Osvin` with `& M/s & Co., Osvin`, and the checker did not.

**Cause.** No leading legal form is removed after an `&`. The engine forgets each `&` when it strips a field of its titles, the checker kept it, and the specification was silent.

**Fix.** The engine's reading is the wider one, and that of released matching versions, so the specification and the checker follow it.

**Test.** `MatchingVersion6Test.removesALegalFormAfterAnAmpersandFromAStrippedField`.
