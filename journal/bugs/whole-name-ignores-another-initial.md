# A whole name matches with another initial

**Found by** an independent tester (a model), in the fixes for 0.6.0. Under `whole_name`, `Vitamin C Labs` blocks `Vitamin D Labs`.
docs/matching.md allows only legal forms, titles and a care-of part to differ. Matching version 5 clears it.

**Cause.** `MiddleInitials` shortens the item and the field independently, so both become `Vitamin Labs`. Nothing compares the removed letters.

**Fix.** A phrase of the shortened item carries the removed letters. If the item and the field each lost a letter that the other did not, after the same word, the phrase is compared only with the field's forms that keep their initials.
That also covers `tokens`, cut names and damaged fields. `fuzzy` stays as it was, because it lets a middle name differ anyway.

The first fix compared all letters of the field. An independent tester (a model) showed that the `B` of an address then cleared `Osvin P. Tarvelli y Morenza`. So each letter now has the end of its preceding word.
Where that word differs, as in `Tarvelli, Q. Osvin`, the name still matches, and `clearsAnotherInitialThatFollowsAnotherWord` is expected to fail.
With word ends alone, the same initial in another order cleared `Osvin P. Tarvelli S.A. de C.V.`, as that tester showed. So the letters themselves must differ too.

Never comparing two shortened names was rejected: `Osvin P. Tarvelli` would clear `Osvin P.Q. Tarvelli` and `Tarvelli, Sheikh P. Osvin`.

**Tests.** `MatchingVersion6Test.clearsAWholeNameWithAnotherInitial`, `clearsAnUnrelatedScan` and `agreesWithTheCheckerOnInitialsAndDamagedJoinedForms`.

**Cost.** Sixteen characters for each initial in such a phrase. Only a field with initials that has that phrase's key does further work.

Two other reported false matches repeat, but follow the specification and do not contradict docs/matching.md. They have no test.

- Under `tokens`, `KIM, Chol U` blocks `Kim Chol Su`, since version 6. The `U` counts as an initial, and `Kim Chol` is consecutive words of the field.
- Seven U+FFFD match the keyword `cocaine`, also in version 5. Each of its letters is a choice for a lost accented letter. `ivory` does not match five.
