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

**Still clear:** a name without its middle part, words that are joined (`VelmatekGmbH`) or swapped without a comma, and a name cut below 29 characters.

**Tests.** `DoubtfulScansTest` runs each case under both matching versions, and compares the engine with the checker. One author changed both. `NewItemsTest` and `RuleFileTest` have the refusals.
