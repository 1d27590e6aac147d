# A damaged name that is joined to a legal form clears

**Found by** an independent tester (a model), in the fixes for 0.6.0. `M?rvikLtd` and `MÃ¶rvikLtd` clear against `Mörvik`.
`VelmatekGmbH` clears against `Velmatek` if it has fullwidth letters, or a soft hyphen inside `GmbH`. All four match an item that has the same legal form.

**Cause.** `FieldText.listSeparatedForms` separates the unescaped text, before any repair or folding. `JoinedForms` needs a form in ASCII letters, directly after five letters.

**Not fixed.** No attempt was made, for lack of time. An untried idea is to separate the repaired and folded readings too.

**Test.** `MatchingVersion6Test.matchesADamagedNameThatIsJoinedToALegalForm` is expected to fail.
