# Matching version 5: word variants

**Problem.** A listed `QUORVANE INTERNATIONAL` cleared as `Quorvane Intl`, and `Müller` as `Mueller`. Labels are short, and many systems take only ASCII.

Further legal forms were considered first. But no frequent first or last word of OFAC's or IEEE's names is a form that the lists lack. The IEEE registry does have 185 `Tech`, 27 `Int` and 14 `Mfg`.

| Option | Outcome |
| --- | --- |
| Replace each word by one canonical form, in items and scans | Not built. The index would not grow, but every token of every scan would need a lookup, and `Ind` has two meanings |
| All combinations in an item | Not built. They are exponential, and [a bound on them](guess-lattice.md) clears names |
| **In an item, any one word or all of them** | Chosen. Only the compiler changes, and the spellings are linear in the words |

A name whose core is one word has no variants, or `Tech Ltd` would ban every `Technology`.

## Measurements

The catalog has one rule for each of OFAC's 9,130 names.

| | Version 4 | Version 5 |
| --- | --- | --- |
| Found of 970 listed names with seven kinds of word abbreviated | 46 | 962 |
| Listed names that another name of their own organization matches | 2,677 | 2,713 |
| Listed names that match another organization | 1,187 | 1,194 |
| Matches among 18,742 companies of IEEE's registry; among 6,940 HS descriptions | 101; 186 | 101; 186 |
| Found of that registry's 43 names with umlauts, as rules, after transliteration | 0 | 43 |
| Index | 2.5 MB | 3.5 MB |
| Index of 200,000 generated rules | 31 MB | 39 MB |
| CPU time to build that, three alternating runs on a busy machine | 564, 492, 267 ms | 682, 468, 426 ms |

The first row uses abbreviations of the list itself, so it shows the mechanism and not how often labels use them. The second row is the gain on real spellings.

With edits of the variants too, a row against the fuzzy names took 5.7 µs instead of 4.9, and their index 8.3 MB instead of 6.8. So a fuzzy name has an edit or a variant, but not both.

## Across the upgrade

`MatchingVersionTest` has checksums of the verdicts of versions 3 and 4, computed with 0.4.0's matcher. The checker takes the catalog's own rule version as a change with an unknown number, so it needs no history of the catalog.
