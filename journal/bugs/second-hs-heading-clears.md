# A second HS heading cleared (N9)

**Found by** the project's own measurements, and documented as a caveat: `8708 9306` is also one existing code with national digits.

**Fix.** In matching version 6, four digits after a space or hyphen are also a heading, unless they end in 0. Of all pairs of headings, 0.26% still hide the second, against 4.5%.

**Why not all.** No list of national codes was at hand, so these are counts over HS 2022's subheadings. With the national digits 10, 37% of them would gain an unrelated heading, and such round digits are assumed to be the commonest.
With digits that do not end in 0, 13% gain one. Either is a false match only if a rule bans that heading.

**Tests.** `MatchingVersion6Test`, with an expected failure for `8708 2910`.

**No fix is possible for the rest.** `8708 2910` is the usual notation of subheading 8708.29 with the national digits 10, for which the external contract demands a match by prefix only. One field cannot have both verdicts.
Matching only a rule for that exact heading, and not its chapter, was counted too: 1,983 of the 5,613 subheadings would still gain a heading with the digits 10, 965 with 20 and 736 with 30.
