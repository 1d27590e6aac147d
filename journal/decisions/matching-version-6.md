# What matching version 6 widens

**Problem.** Banned parcels cleared where the guide promised a match, or where a user would expect one. Each widening was to be measured, and to stay out if it multiplied false matches.

**Method.** Each of OFAC's 9,130 names is a rule. The unrelated names are 18,736 companies of IEEE's OUI registry and 1,627 maintainers of Debian packages. A scratch build switched each widening on alone.
Times are for a row of two company names, the best of nine passes on a loaded machine. Differences below 10% are noise.

| Widening | `match` | Companies | People | Time | Index |
| --- | --- | --- | --- | --- | --- |
| Version 5 | `tokens` | 101 | 8 | 1.2 to 1.7 µs | 3.5 MB |
| Combinations of abbreviations | | 101 | 8 | +5% | +8% |
| Middle initials | | 101 | 8 | +20 to 25% | |
| Titles and positions of items | | 101 | 8 | +3% | +0.2% |
| Forms of address of fields | | 101; 10 under `whole_name`, as before | 8 | +6% | |
| Shorter long names, and cuts inside a word from 20 characters | | 101 | 8 | 0 | +10% |
| A name joined to its legal form | | 101 | 8 | +3% | +5% |
| Two words swapped | | 101 | 8 | Not timed | +5% |
| Folded email; further encodings; lost letters | | 101 | 8 | +2%; +9%; +2% | |
| All | | 101 | 8 | +50 to 70% | +29% |
| Version 5 | `fuzzy` | 328 | 52 | 3.5 to 4.0 µs | 6.8 MB |
| Other spaces | | 328 | 52 | +3% | +7% |
| A person's other orders; initials; short words; two middle names | | 328 | 52 | +3% or less each | +6%; +8%; +3%; 0 |
| An edit in a short word of a name of twelve letters | | 343 | 52 | Not timed | Replaces other phrases |
| All | | 343 | 52 | +30% | +38% |

The sum costs more time than its parts, and I did not find out why. The codes were not timed. These unrelated names are mostly Western, so they say little about false matches between similar Arabic or Chinese names.

## Lost letters

Of 4,700 companies with one or two random letters lost, these match falsely:

| | `whole_name` | `tokens` | `fuzzy` |
| --- | --- | --- | --- |
| Version 5 | 15 | 134 | 406 |
| Thirty choices, and a lattice from two lost letters | 237 | 372 | 848 |
| The lattice only rules phrases out, and listed guesses confirm the rest | 38 | 295 | 734 |

That still doubles them, but only in damaged rows, and the guide promises the match. Allowing thirty choices for any lone lost letter was a mistake: one Russian field then matched 14,617 of 20,000 names.
So the wide choices need kept letters nearby.
A second mistake was to loosen that lattice for fields with a comma. It then ruled nothing out, and the rerun of the stress script showed 15 s for one field of 40 characters. Such a field now lists its guesses at once.

## Left out

| Option | Why |
| --- | --- |
| A name joined to any of eight common legal forms | 4.6 times the index, for one more false match and a rare spelling |
| A cut at a word's end below 29 characters | One more false match at 20. A complete, shorter name looks the same, and the guide says that it clears |
| One canonical form of each common word, on both sides | It needs no combinations, but puts a lookup and a second pass into the path of every row. Not built |
| Caseless repairs in ISO 8859-5, IBM 855 and Thai | By their tables, many sound words are valid UTF-8 there. Not measured |
| A second HS heading that ends in 0 | See [the bug](../bugs/second-hs-heading-clears.md) |
