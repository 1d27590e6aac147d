# A damaged name that is joined to a legal form clears

**Found by** an independent tester (a model), in the fixes for 0.6.0. `M?rvikLtd` and `MÃ¶rvikLtd` clear against `Mörvik`.
`VelmatekGmbH` clears against `Velmatek` if it has fullwidth letters, or a soft hyphen inside `GmbH`. All four match an item that has the same legal form.

**Cause.** `FieldText` separated the unescaped text, before any repair or folding. `JoinedForms` needed a form in ASCII letters, directly after five letters.

**Fix.** The name beside a form may have lost or misdecoded letters, and the separated text gets its own guesses. Each decoding, and the text without initials, is separated too, after
its invisible characters are removed and its fullwidth or styled letters have become ASCII. Separating each guess instead would double up to 900 readings, and miss the patterns of a lattice.

**Cost.** A name with a soft hyphen leaves the fast path for Latin text. A name outside that path is scanned once more.

**Tests.** `MatchingVersion6Test.matchesADamagedNameThatIsJoinedToALegalForm`, `matchesWhatVersion5Clears` and `agreesWithTheCheckerOnInitialsAndDamagedJoinedForms`.
