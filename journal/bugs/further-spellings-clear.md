# Joined legal forms, initials, cuts and lost bytes cleared

**Found by** independent testers (models), and kept as known issues: `VelmatekGmbH` for `OOO Velmatek`, `Osvin Tarvelli` for `Osvin P. Tarvelli` or `TARVELLI, Sheikh Osvin`,
`Tarvelli, Osvin P.` under `whole_name`, `PI-965` for a `missing` UN number, a name cut at a word's end, and UTF-8 in which a multi-byte decoder replaced a byte.

**Cause.** Matching version 6 had no reading for them.

**Fix.** It has now. [The decision](../decisions/matching-version-6.md) has the designs, the false matches and the cost. A cut below 20 characters, and a character that lost two bytes, still clear.

**Tests.** Three expected failures of `MatchingVersion6Test` are plain tests now, and it has 11 more cases. Two tests expected a cut at a word's end to clear, and now use a text of under 20 characters.

**A fault of the fix.** An independent tester (a model) found that a Korean or Russian name in Big5 then matched every Latin keyword of five or six letters. Any run of marks could be any letters; now it must be short and next to an ASCII letter.
I had measured false matches only against names of the same script. `takesNoWhollyLostForeignWordForALatinOne` shows it.
