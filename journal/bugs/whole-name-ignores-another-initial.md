# A whole name matches with another initial

**Found by** an independent tester (a model), in the fixes for 0.6.0. Under `whole_name`, `Vitamin C Labs` blocks `Vitamin D Labs`.
docs/matching.md allows only legal forms, titles and a care-of part to differ. Matching version 5 clears it.

**Cause.** `MiddleInitials` shortens the item and the field independently, so both become `Vitamin Labs`. Nothing compares the removed letters.

**Not fixed.** No attempt was made, for lack of time. An untried idea is to match a shortened item only against the field's unshortened readings.

**Test.** `MatchingVersion6Test.clearsAWholeNameWithAnotherInitial` is expected to fail.

Two other reported false matches repeat, but follow the specification and do not contradict docs/matching.md. They have no test.

- Under `tokens`, `KIM, Chol U` blocks `Kim Chol Su`, since version 6. The `U` counts as an initial, and `Kim Chol` is consecutive words of the field.
- Seven U+FFFD match the keyword `cocaine`, also in version 5. Each of its letters is a choice for a lost accented letter. `ivory` does not match five.
