# Names that can be read in two ways

**Found by** an independent tester (a model). `Quorvane Metals Ltd/UK` blocked `Norte UK Ltd`, which 0.2.0 cleared, and `Anna Ek` blocks every Anna.

## A country after a legal form

**Cause.** Whatever followed a legal form and a slash was a further name, so that `Quorvane S.A./Velmatek` bans both.

**Fix.** A country's English name is none, and neither are `UK`, `US`, `USA` and `UAE`. Other country codes stay names, because they can be initials: `Quorvane Alloys Ltd/QA`.

**What failed.** The first version compared readings, which ignore word gaps and diacritics. An independent tester (a model) of it found that `Quorvane Ltd / Ma Li` then cleared Ma Li, as Mali.
The text must now be exact but for its case, with no space after the slash.

**Test.** Cases of `SpellingsTest.matchesParty`: four failed without the fix, and five with its first version. Both finds were rerun on real processes. One author changed the engine and the checker.

**Cost.** `Quorvane Ltd/Jordan` bans no party named only Jordan, as in 0.2.0. A process loads ICU's region names at its first such item, which took 0.2 s on a busy machine.

## What cannot be fixed

Each item has the structure of one that needs the opposite verdict, and only its author knows which is meant. `SpellingsTest` has an expected failure for each.

| Wrong | Right | Both are |
| --- | --- | --- |
| `Anna Ek` flags `Anna Smith` | `Velmatek eK` flags `Velmatek Trading` | One word and the German form e.K. |
| `Quorvane Ltd/London` flags `Norte London` | `Quorvane Ltd/Velmatek` flags `Velmatek` | A name, a form, a slash and one word |
| `Quorvane Metals Trading/Velmatek` clears `Velmatek` | OFAC's `LORD'S RESISTANCE MOVEMENT/ARMY` clears `Army Surplus` | Three words, a slash and one word |

The external contract requires the first: `party` ignores case, punctuation and a trailing legal form, and matches in doubt. Its own example, `SAS`, is a Hungarian family name too.
Refusing the third as ambiguous would refuse the OFAC list.
