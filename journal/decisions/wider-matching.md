# Names and codes as people write them

**Problem.** Listed names and banned codes cleared. Variants generated from the 9,130 names of the OFAC entity list and from the
HS 2022 subheadings show how often:

| Variant in the scan | Wrong in d38593a | Now |
| --- | --- | --- |
| Leading legal form moved to the end | 247 of 247 | 0 |
| `&` for `and`, or the reverse | 725 of 740 | 0 |
| Inverted at its comma | 87 of 654 | 0 |
| Cyrillic or Greek look-alikes | 25,628 of 27,380 | 0 |
| A Hangul filler inside a word | 9,130 of 9,130 | 0 |
| Code with hyphens, `HS`, full-width digits, an invisible character or no leading zero | 23,023 of 23,023 | 0 |

The price is small: pairs of a listed name and another entity that it matches rose from 1,066 to 1,126.

## Two readings

One folding cannot ignore both case and shape. Greek `Ν` looks like `N`, its lower case `ν` like `v`, and `Η`/`η` like `H`/`n`, so
the closure merges `h`, `n` and `v`. `&` has the same problem: it must equal `and`, yet `AT&T` must still match `ATT`.

| Option | Result |
| --- | --- |
| ICU's skeleton of the whole text | Case-sensitive, and merges ASCII (`m` and `rn`, `I` and `l`), which also ends the ASCII fast path. Not built |
| Fold case, then take the shape of the capital | Misses `ν` for `v` |
| **That, and a second reading by each character's own shape, only where the two differ** | Chosen. It also covers `&`, `™` and circled letters |

Skeletons had to be limited to single letters, since those of `ث`, `پ` and `ش` are another letter and a mark. Thai is excluded: its
skeletons merge `ค`, `ด` and `ต`.

ICU4J costs each process about 0.1 s of CPU when it first folds text (72–89 ms became 164–203 ms for a first index), which a node pays in
its warm-up. A generated table would save that, but would be data to commit and keep current. `cluster up` of six nodes took 8.2, 10.3 and 10.3 s
before, and 9.3, 10.4 and 9.1 s after, together with other changes. The Chinese transforms take another 0.2 s to load, so only rule items pass through them.

## Wrong guesses

- Leading forms cut too much: `A & B Trading` starts with `AB`, and became `Trading`. No form is now removed up to an `&` or `and`.
- Inverting before removing forms turns `SAS, Ltd` into `Ltd`. Inverting only afterwards missed `Maria Sa Pereira`. Both the
  shortened and the whole name are inverted, and neither is shortened again.
- Keeping all digits of a code reads `HS6 930630` as chapter 69 and hides the second of two codes. Splitting at every separator reads
  `9306/30/00` as chapter 30. Both readings are kept, with minimum lengths.
- An item of only a tatweel was valid and now folds to nothing. Refusing it would keep a stored version from loading, and dropping it
  would remove a condition. It compiles to a phrase that nothing matches.

The checker's matcher, written separately from docs/rules.md, exposed two unclear sentences in that page. It now agrees with the index on
15.9 million random pairs and on 14.6 million pairs that cover each assigned code point below U+20000.

## Old decisions

Matching belongs to the release, not to the rule version: otherwise an upgraded catalog would go on clearing these names. So a verdict in
an old decision log can differ today. Keeping the old matcher only for `--reproduce` was rejected. The log's header has a `matching`
version, and the command names it when it fails. Scans and rules are stored as written, so row keys and content hashes are unchanged.

## Large inputs

One JVM each, the best of four rounds, on a busy guest. Long fields have 2,048 characters, and the lists are the OFAC names.

| µs per scan | d38593a | Now | Change |
| --- | --- | --- | --- |
| 20,000 rules share a keyword that ends a long description | 166,000 | 1,800 | A long field remembers each phrase's result |
| One rule with 9,130 aliases, on a hit | 1,040 | 0.5 | Phrases are sorted by key, and only those that the field has are compared |
| `where` with 9,130 names | 530 | 0.2 | The same, with its own filter |
| Long Chinese description | 1,430 | 300 | The filter marks prefixes every 16 symbols, so a run of soft gaps ends early |
| Long `a-a-a-…` | 1,140 | 110 | The same |
| Long Russian description | 58 | 100 | Two readings |
| Long text of `㌖`, or of rare ideographs | 86, 440 | 1,270, 1,480 | Symbols are now spelled out; only the BMP is cached |
| Long list of HS codes | 0.3 | 400 | All are read, not only the first |

Compiling that `where` still takes 14 ms, and a page of Chinese text takes milliseconds to filter, so a `where` with text runs on a
background thread, four pages at a time, and the coordinator only validates it. With one client sweeping 20,000 rows for 8,800 names
and another screening, in three alternating runs of 6 s on six nodes: d38593a timed out on every sweep and answered 119 of 124 screens
with `stored: false`. Now a sweep takes 0.06 to 0.10 s, and all 559 screens were stored. Each page's request still carries and parses
the whole `where`.

## Keeping the usual scan as fast

The guest was shared, and JMH varied by a factor of two, so these ratios to d38593a come from alternating both versions in one JVM, on
d38593a's rules and scans. Each row includes those above it. Steps of a few percent are within the spread between JVMs.

| Step | Match | Build | JVMs |
| --- | --- | --- | --- |
| First version | 1.04 to 1.17 | 1.03 to 1.12 | 3 |
| No term for a field whose absence no rule tests, and no probe for a kind that starts no rule | 1.01 to 1.09 | 1.05 to 1.11 | 3 |
| Latin letters with diacritics are folded into a reused buffer | 1.00 to 1.09 | 1.01 to 1.08 | 6 |
| Fewer passes over keys and phrases | Mean 1.02 (0.92 to 1.10) | 1.05 (0.96 to 1.15) | 12 |
| The filter's bits come from a table | Mean 1.01 (0.94 to 1.07) | 1.04 (0.95 to 1.09) | 12 |

A filter of twice the size gained nothing (1.01 to 1.03). JMH's `matchParsed` at 20,000 rules, with its default iterations, in five alternating JVMs:

| µs | Runs | Mean |
| --- | --- | --- |
| d38593a | 0.56, 0.54, 0.49, 0.49, 0.36 | 0.49 |
| Now, on the same input | 0.39, 0.37, 0.40, 0.48, 0.42 | 0.41 |
| Now, on input with written codes and name variants | 0.46, 0.36, 0.45, 0.44, 0.32 | 0.41 |

One pair with a shorter warm-up, under more load, gave the opposite: 0.36 against 0.57. Matching is as fast as before, not faster, and
**a build is about 4% slower**, or 0.5 ms.
