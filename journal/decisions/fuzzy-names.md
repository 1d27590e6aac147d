# Whole names and fuzzy names

**Problem.** In a review (by a model) of 0.3.0, `IAN LIMITED` blocked everyone called Ian, and `Bank Meli Iran` cleared a rule for `Bank Melli Iran`.
The target was at most 5 µs for a row, with each of OFAC's 9,130 names as a fuzzy rule.

**Method.** `NameListReport` measures the listed names against 18,736 company names of IEEE's OUI registry (Debian's `ieee-data` 20220827.1) and 1,627 names of Debian's maintainers.
A timed row has two random company names. Times are CPU time on a 32-processor machine at a load of 40 to 50, where repeats differ by up to a third. No idle machine was measured.

## The index

A fuzzy phrase gets further keys in the existing filter and tree, so rule changes, deltas and a sweep's `where` needed no new code. One edit must leave one key intact.

| Keys of a phrase | Candidates per name | Row | Index |
| --- | --- | --- | --- |
| None (`tokens`) | | 1.2 to 1.7 µs | 2.5 MB |
| Its length and each half, for every variant | Not counted | 25 to 30 µs | 5.0 MB |
| The same, for variants without legal forms | 9.3, of which 7.0 have under 12 letters | 17 µs | |
| **Up to 11 letters, each deletion. Above, its length and each two thirds** | 1.1 | 4.6, 5.2 and 5.5 µs | 5.7 MB |

The halves are in "Add shadow rules, whole-name and fuzzy matching, and match details", and "Find fuzzy names by finer keys, and index ordinary names without patterns" replaces them.
The guess that a length and half the letters would be selective was wrong for short names, whose half is two or three letters. The remaining candidates mostly have 12 to 20 letters.
A key for each word, with that word as a wildcard, was not built: `AEROCARIBEAN` has no word boundary to find it by.

Of the final time, about 30% normalizes the fields, 25% probes and 20% compares candidates. A row of two personal names takes 1.3 to 1.8 µs.
One fuzzy rule makes every row pay the first two shares. A contrived name of 2,048 characters, with ambiguous misdecodings in several code pages, took 116 ms instead of 7.

## What it finds

| `match` | Edits in a word of five or more letters (239,652) | In shorter words (58,558) | Companies | People |
| --- | --- | --- | --- | --- |
| `whole_name` | 0.2% | 2.3% | 10 | 0 |
| `tokens` | 7.7% | 25.9% | 101 | 8 |
| `fuzzy` | 99.97% | 26.3% | 328 | 52 |

`tokens` finds an edit in a legal form. The misses of `fuzzy` that were inspected are in words with a digit, such as `SOURCE1HERBS`. Most of its false matches come from names of one short word:
`SEBASTIANO` flags Sebastian, and `VATECH SARL` 11 companies. The list has only organizations, so the omission of a person's names is tested but not measured.

## Omitted names

Nothing marks a name as a person's. Dropping words from every name would make `Bank Melli Iran` ban `Bank Iran`, so a legal form, a digit or one of about 80 words rules it out.
Without a comma, the last word may be the only surname. The name without it must therefore be the whole field, or `Juan Carlos Garcia` would ban `Juan Carlos Lopez`.

**Tests.** `NameMatchTest` compares the engine with the checker, which computes edit distances without keys. One author wrote both.

## Two filters that gained too little

A profile put 30% of a row into probes and 26% into candidates. "Filter fuzzy candidates by their affixes and letters" tried one filter for each, and "Remove the filters of fuzzy candidates" removed both.
The variants ran in one process, in 61 alternating rounds, at a load of about 30. The table has the medians of two such runs.

| Filter | Row, µs |
| --- | --- |
| None | 5.84, 5.14 |
| No probe of a long run unless its first or last letters are those of a listed name | 5.91, 5.04 |
| No comparison if the field lacks two of a candidate's letters | 5.57, 5.14 |
| Both | 5.35, 5.09 |

## The last tenth

An idle machine measured 5.03, 5.15 and 5.16 µs. The variants below ran in one process, in 45 to 61 alternating rounds, on a loaded machine. A round there takes 3.5 to 6.5 µs, depending on the other thread of the core.

| Change | Median, against none |
| --- | --- |
| Four or five parts instead of three | 5 to 7% less in one run, and none in another. Rejected: a rule's size against the catalog's limit would differ between releases |
| Collect all keys, then probe them | No gain |
| Unroll the loop over the parts | No gain |
| **Skip a token unless it shares one of the name's first two letters, test for a truncated name before seeking legal forms, and find ASCII marks with a table** | 8% less together. They were not measured apart |

The idle machine then measured 4.66, 4.74 and 4.89 µs.
