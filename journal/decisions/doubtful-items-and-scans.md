# Doubtful scans match, and doubtful items are refused

**Problem.** Reviews (by models) of 0.3.0 reproduced two kinds of wrong `clear` on real processes. Several items were read as one, and HTTP accepted what CSV refused.
And a listed party cleared when its scan was cut, escaped, misdecoded or lacked a parenthesis.

## Where items are checked

| Option | Outcome |
| --- | --- |
| Every check in the file reader | Misses Java and JSON arrays, and cannot tell a stored item from a new one, so old exports would not import |
| Every check in the catalog | The catalog sees no backslash or array, so it could not accept a comma that the author has confirmed |
| **Separators in `ListCell`, for cells and JSON strings; content in `NewItems`, in the catalog** | Chosen. Each content error has a spelling that passes, so it needs no escape. Such an error names the rule, but no line |

Splitting at `a.k.a.` without a refusal was rejected, because `Hotel Aka Resorts` would silently become two bans. Only stored items are split, as derived names.

## What each widening gains and costs

The catalog has one rule for each of the 9,130 names of 3,673 organizations in OFAC's list of 2021. Each row changes the listed names and screens those that differ.
The last column counts the names that then match another organization, although their intact form does not.

| Scan | Names | Clear in version 3 | In version 4 | Also match another |
| --- | --- | --- | --- | --- |
| Cut to 30, 35, 40 characters | 3,073; 2,004; 1,311 | 1,705; 1,112; 721 | 0 | 85; 58; 39 |
| HTML references | 533 | 373 | 0 | 0 |
| Percent-encoded | 8,569 | 7,415 | 0 | 3 |
| Without parentheses | 103 | 51 | 0 | 0 |
| Without `THE` | 84 | 64 | 0 | 0 |
| With `Ö`, `Á` and guillemets, read as Windows-1252 | 9,130 | 6,499 | 0 | 565 |
| One `O` replaced by U+FFFD | 6,715 | 5,098 | 0 | 116 |

Of the intact names, 1,159 match another organization in version 3, and 1,183 in version 4. Of the 24 more, 11 are the start of a longer name, 12 come from parentheses, and 1 from `THE`.
Of the 6,940 descriptions of HS 2022, screened as shippers, 185 and 186 match. No listed name is refused. No list of unrelated real shippers was available, so these are proxies.

An index of these names takes 2.46 MB instead of 1.83, and about 40 ms to build instead of 17. With reversed names as scans, a match took 431 to 586 ns instead of 255 to 499, in three alternating runs on busy cores.

## Further kinds of damage

A second review (by a model) found that other inputs of each kind still cleared. The table has the same catalog, before and after "Match further damaged and shortened text, and skip hazard classes" and its correction below.
The last column counts the company names of IEEE's OUI registry that match only after the same damage.

| Scan | Names | Clear | Also match another | Unrelated companies |
| --- | --- | --- | --- | --- |
| One `O` replaced by `??` | 6,539 | 5,179, 0 | 115, 352 | 273, 1,130 of 14,392 |
| `Ö` and `Ü`, read as Windows-1252, in lower case | 6,715 | 6,214, 2 | 166, 167 | 169, 170 of 14,633 |
| `Ö` as `=C3=96`; as `\xc3\x96` | 6,715 | 6,047, 0 | 7, 177; 7, 179 | 25, 206 of 14,633 |
| `Ö` as `&Ouml` | 6,715 | 5,749, 0 | 8, 10 | 24, 24 of 14,633 |
| A space as `_x000D_` | 8,560 | 7,624, 0 | 0, 4 | 0, 0 of 17,367 |
| `The` and the name, cut to 35 | 2,782 | 1,960, 0 | 8, 79 | 1, 4 of 3,020 |
| Cut inside a misdecoded letter | 1,702 | 1,158, 0 | 23, 66 | 8, 9 of 1,559 |
| Without the last parenthesis, which the item leaves unclosed or has in quotes | 43 | 24, 0 | | |

Intact names pay little: 1,187 listed names match another organization instead of 1,183, and 101 of 18,736 companies match, as before.
Guessing a lost letter costs the most false matches. The two names that still clear are 140 characters long, and have more ambiguous letters than the bound on guesses allows.

Treating quotes like brackets failed at first. `JOINT STOCK COMPANY 'MIR BUSINESS BANK'` then banned every "Joint Stock Company", and 1,281 names matched another organization.
Now the text before an aside is no name if it has only legal forms, or if it stands between a legal form and quotes.

## The cost of indexing

Patterns for aliases, articles and asides ran on every name. Tests of single characters now precede them. These are CPU times on a busy machine, in alternating runs.

| Catalog | Version 3 | Version 4 before | After |
| --- | --- | --- | --- |
| OFAC's names, median of 150 builds, three runs | 22 to 26 ms | 45 to 60 ms | 44 to 48 ms |
| 200,000 generated rules, best of 9 builds | 209 to 242 ms | 512 ms | 399 ms |

"Before" lacks the further kinds above, with which OFAC's names took 79 ms. Their index stays 35% larger than under version 3, and that of the generated rules 5%. The difference is mostly
a second copy of each long name, for cut labels. Sharing that text would save about 0.4 MB, and was not worth a second layout of strings.

A first import of 200,000 rules on three busy cores took 8.2, 8.9 and 9.3 s, and 5.4, 5.5 and 6.4 s under 0.3.0. In one profile, derived names were 9% of the catalog's samples and the checks
of new items 12%, together about 0.5 s. So most of the difference is not the matcher's; an import also [sends the whole file and reads two versions](rule-change-bases.md).

## HS codes

Each of the 5,612 subheadings got nine common national suffixes, or 81 pairs of them, and was screened against a rule for each heading. The table counts the codes that match a second heading.

| Notation | Every group starts a code | With the table of codes |
| --- | --- | --- |
| `#### ####`, `#### ## ##`, `####.##.##` | 13.1% | 0 |
| `####.##.####`, `#### ## ####`, `#### ## ## ##` | 19.3% | 0 |
| `###### ####` | 6.2% | 6.2% |
| `####.## ####` | 19.3% | 6.2% |

So the parser was not replaced by the simple rule. The table's reading was added to it instead. Of 100,000 random pairs of headings with a space between them,
the second cleared in 99.9%, and now clears in 4.5%: those that form an existing code, such as `8708 9306`. The engine and the checker share the table, as they share ICU's data.

## What failed

- Removing every parenthesis made `SC (DALIAN) INDUSTRY & TRADE CO., LTD.` ban each "Industry and Trade", which flagged 12 more names. Without a name before the parenthesis, the rest must now be the whole name.
- `S. DE R.L. DE C.V.` counted as a name after its comma. Its variants made many rules candidates, and a match took 1.1 to 1.6 µs.
- Keeping only the second repair of misdecoded text lost 39 names, because the correct `Ö»` is valid UTF-8 again.
- The first check for two companies refused `KAIFENG CARBON CO., LTD. CHINA PINGMEI SHENMA GROUP`.

**Still clear:** a name without its middle part (unless its rule is [fuzzy](fuzzy-names.md)), words that are joined (`VelmatekGmbH`) or swapped without a comma, and a name cut below 29 characters.

**Tests.** `DoubtfulScansTest` runs each case under both matching versions, and compares the engine with the checker. One author changed both. The comparison on names took 113 s, because the checker tested a rule again for each key that led to it; it now takes a few seconds on the same inputs. `NewItemsTest` and `RuleFileTest` have the refusals.
