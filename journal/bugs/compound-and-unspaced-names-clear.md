# Compound names, and names without spaces, cleared under matching version 6

**Found by** an independent tester (a model), on a cluster, before the version's release.

| Item | Field that cleared | Cause | Fix |
| --- | --- | --- | --- |
| `Velmatek Bank Ltd`, fuzzy | `VelmatekBankLtd` | Only the core had an unspaced phrase | So has the core with its legal forms |
| `Sean O'Brien` | `Sean P. O'Brien` | An initial needed two letters after it | An apostrophe or a hyphen may be among them |
| `Joris van Dijk`, fuzzy | `Joris Peter van Dijk` | A split name was exactly two tokens | It is two halves, keyed by the tokens at the cut |
| `Anne-Marie Velmatov` | `Velmatov Anne-Marie` | The swap counted tokens | It also counts words |
| A long name | `Sheikh` and a cut name | Further titles did not count before a cut name | They do |
| `Imran Khan`, `John Wang`, fuzzy | `I. Khan`, `Jon Wang` | Minimums of five and nine letters | Two and eight. The guide states the second |
| `Osvin Tarvelli` | `=?utf-8?q?Osvin_P=2E_Tarvelli?=` | Initials were removed only before unfolding | Also after it |

**Open.** UTF-8 that was read as GBK or Big5 with a replaced byte still clears, as with Shift JIS. No fix was tried: decoders differ in how many bytes one U+FFFD replaces,
and a lost byte has 64 choices, so it needs a new kind of lattice pattern with a measured cost. It has an expected-failure test.

Five further leads of that tester have expected-failure tests, and no fix was tried: an item's middle initial, a further title after its comma, an initial after a field's comma under `whole_name`, `PI-965` and `PI 965/966`.
In 2 of 20 further random seeds, the engine matched a field of titles, legal forms and `&` that the checker cleared, such as `& M/s & Co., Osvin` for the fuzzy `Dr. Osvin`. It did so before this fix too.

**Tests.** `MatchingVersion6Test`, in the engine and the checker.

**Cost.** With OFAC's 9,130 names as rules, the same unrelated names match as before under each `match` (18,736 companies, 1,627 people). These are mostly Western, so they say little about the two lower minimums.
Listed names that clear under `fuzzy` without their spaces fell from 3,030 to 0. The index grew by 0.7%, and under `fuzzy` by 9.5% (9.4 to 10.3 MB). A row's time did not rise in one run on a loaded machine (7.1 to 6.2 µs).
Split names that share the tokens at their cut, such as `Mohammed` and `al`, share a key. A list of many such names was not timed.
Version 5 has the same index size and the same matches on 27,390 altered names under `fuzzy`.

The new phrases took `MatchCostTest`'s short Cyrillic field from 1.03 to 1.13 million steps, past its bound. `LatticeIndex` selected every phrase that starts with an initial,
so it now indexes the word after the initial: 0.88 million.
