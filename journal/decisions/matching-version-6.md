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

## Second set of widenings

These closed rows of the known issues. The lists are the same, in newer editions: 18,742 companies and 1,661 people. Times are one run of each build, side by side on a loaded machine, the best of 20 passes.

| `match` | Companies | People | Listed names that match another organization | Index | A row of two names; of two without punctuation |
| --- | --- | --- | --- | --- | --- |
| `tokens` | 101, then 102 | 8, 8 | 1,205, 1,215 | +1.8% | 2.4, 2.6 µs; 0.58, 0.65 µs |
| `whole_name` | 10, 11 | 0, 0 | 525, 535 | +3.7% | 2.7, 2.5 µs; 0.77, 0.64 µs |
| `fuzzy` | 343, 344 | 52, 52 | 1,774, 1,781 | +2.6% | 6.2, 7.7 µs; 2.9, 3.9 µs |

| Widening | Design | False matches among the companies |
| --- | --- | --- |
| A joined legal form | The field's word is split, so the index does not grow. A table of letter pairs spares most names the pattern. Forms of two letters need their usual case, because `Teresa` is no `Tere SA` | 0 |
| Initials of an item; initials and titles after a comma | One function shortens both items and fields | 0 |
| `Velmatek, Quorvane` | Each side matches as a whole name. A refusal would break the contract's `FAMILY, Given` for every list that writes `Family, Given` | 0 |
| A cut at a word's end from 20 characters | Removes the test for a cut inside a word | 1, `ADVANCED INFORMATION` |
| `PI-965` | Short numbers beside a word are `missing`, whatever the word. Listing more notations would leave others | Not measured |
| Bytes that a multi-byte decoder replaced | A position with the up to 64 letters that one byte can complete | See below |

The initials after a comma first had their own guesses in any field. A contrived field then took 611 million steps, against the test's limit of 120. A field of over 256 characters now gets only their readings.

The table counts country names that Java's decoder damaged, and that still match their own rule. At most one did before. Such fields already matched OFAC's names often, through their lost letters: 155 of the 196 Chinese ones in Big5. The new patterns add at most 8 to any such count.

| Names in | Windows-31J | GBK | Windows-949 | Big5 |
| --- | --- | --- | --- | --- |
| Chinese | 115 of 123 | 122 of 122 | 173 of 179 | 11 of 196 |
| Japanese | 79 of 81 | 134 of 134 | 215 of 240 | 0 of 241 |
| Korean | 52 of 214 | 148 of 148 | 179 of 207 | 1 of 214 |
| Russian | 197 of 197 | 2 of 2 | 172 of 238 | 1 of 238 |

Two lost bytes leave 1,024 to 4,096 choices for a character, so a name of such characters would match any other of its length.

## Left out

| Option | Why |
| --- | --- |
| Each name indexed with eight common legal forms | 4.6 times the index. The field's words are split instead |
| A cut below 16 letters, or [at a word's end below 20 characters](../bugs/short-cuts-and-lost-bytes-clear.md) | The index finds a cut name by its first 16 letters. At 10 to 15 characters, 41 of 1,329 listed names start another organization's name, against 18 of 2,577 at 20 to 28 |
| One canonical form of each common word, on both sides | It needs no combinations, but puts a lookup and a second pass into the path of every row. Not built |
| Caseless repairs in ISO 8859-5, IBM 855 and Thai | By their tables, many sound words are valid UTF-8 there. Not measured |
| A second HS heading that ends in 0 | See [the bug](../bugs/second-hs-heading-clears.md) |
