# Names cleared that were cut below 20 characters, or lost several bytes of a character

**Found by** the project's own list of known issues.

## Cuts

**Cause.** Only a field of 20 characters counted as cut.

The table counts unrelated, uncut names that start one of OFAC's 9,130 names, and the listed names that start another organization's.

| Characters | Companies | Listed names |
| --- | --- | --- |
| 3 to 9 | 25 of 1,624 | 52 of 515 |
| 10 to 15 | 0 of 3,971 | 41 of 1,329 |
| 16 to 19 | 0 of 3,061 | 12 of 1,102 |
| 20 to 28 | 2 of 5,868 | 18 of 2,577 |

**Fix.** In matching version 6, a shorter field with 16 letters matches if it ends inside a word of the name. No further uncut company or person matches.

| Cut to | Listed names that match their rule: before, after | Cut companies that match falsely |
| --- | --- | --- |
| 19 characters | 1,239, 4,848 of 6,184 | 70, 79 |
| 18 | 1,138, 4,347 of 6,438 | 76, 89 |
| 17 | 1,101, 2,339 of 6,730 | 67, 80 |

**Open.** A short field that ends with a whole word is also a name of its own, and the external contract asks for all of an item's tokens: `Quorvane Precision` stays clear.
Below 16 letters, the index needs a shorter key, which names that start with a word such as `International` would share, and every ordinary row with that word would compare them all. That was not built.
Some bound must remain: at 10 characters, 300 of 16,604 cut companies start a listed name.

## Lost bytes

**Cause.** The field was repaired, but two lost bytes leave up to 4,096 choices for a character.

**Fix.** The item is damaged instead, by each of four decoders, and the letters that remain become a phrase. A row does no further work.

Each of 432 names of countries and languages is a rule. The table counts those that Java's decoder damaged, and that match their own rule before and after. Those that match another rule are in parentheses.

| Names in | Windows-31J | Windows-949 | Big5 | EUC-JP |
| --- | --- | --- | --- | --- |
| Chinese | 183, 193 of 193 (193, 193) | 333, 392 of 392 (391, 391) | 44, 363 of 426 (408, 409) | 11, 274 of 430 (397, 397) |
| Japanese | 257, 262 of 262 (8, 19) | 396, 431 of 431 (0, 1) | 0, 354 of 432 (12, 67) | 0, 131 of 432 (0, 63) |
| Korean | 138, 420 of 429 (31, 69) | 346, 405 of 409 (52, 65) | 6, 327 of 430 (7, 145) | 4, 204 of 430 (12, 81) |
| Russian | 356, 356 of 356 (356, 356) | 295, 408 of 408 (408, 408) | 1, 401 of 408 (408, 408) | 1, 401 of 408 (408, 408) |

Counting every letter outside ASCII found 380 Japanese names under Big5, with 293 false matches, so only caseless letters count. Requiring three instead of two then found 263, with 141. A wrong `clear` is worse, and these fields are unreadable anyway.

The row for Russian is of the first version, and its first figures apply again. An independent tester (a model) showed that short Russian keywords then matched inside other words, in 43% of unrelated texts under Big5.
So only Chinese, Japanese and Korean items have these spellings.

**Open.** With one letter or none, names cannot be told apart: under Big5, 47% to 80% of those with one letter share it with another of the 432, and 27 to 52 of the CJK names have the very same damaged text as another.
A field that differs from the item in letter case or legal form is not covered, and neither is a decoder that skips other bytes than Java's.

**Cost.** The index of such names is 1.8 to 1.9 times as large. That of other names is unchanged.

**Tests.** `MatchingVersion6Test.matchesANameThatIsCutTo19Characters`, `matchesANameWhoseBig5DecoderReplacedTwoBytesOfACharacter` and `matchesALossySpellingInsideAField`.
`matchesAShortCutAtTheEndOfAWordOrBelow16Letters` and `matchesAnAlphabeticNameOrOneLetterThatBig5Kept` are expected to fail.
