# A list of HS codes that are written with slashes

**Found by** an independent tester (a model) of the fix in [hs-code-inner-separator.md](hs-code-inner-separator.md). Under the prefix `930630`,
`8507/60/0010 9306/30/1000`, `HS 2022 8507/6000 9306/3010` and `8507 9306/3010` cleared.

**Cause.** That fix paired headings with their further digits from the left. One unpaired group, such as an edition, a bare heading or a third group of a code,
shifted every later pair.

**Fix.** `SplitHsCodes` does not pair. It also reads every run of groups that single list separators join as one dotted run, unless the segment is
a list of complete codes, like `8471 3010,8507 6000`.

Two options were rejected. Pairing from both ends still misses a code between two unpaired groups. A table of valid headings would decide more cases,
but would miss bans silently once an edition adds a heading.

The checker's matcher was updated from the specification alone, by another model. `RuleIndexTest` then showed that the engine omitted runs of two short groups.

**Tests.** `SpellingsTest.findsEachHsCodeWithAListSeparatorInside` and `readsHsCode`. 12 of their cases fail without the fix.

**Cost.** A list that mixes forms, with no space after a separator, has a further reading: `8471 3010,8507` also matches chapter 30.
`8507 9306/3010 8471` is read as two complete codes, which is what it looks like.

## Matches of 0.2.0 that had been lost

An independent tester (a model) of the upgrade saw a field that matched only under 0.2.0. So both releases read 200,000 generated lists of one to three codes, with 11 inner separators,
17 outer ones and 8 labels. A list counts as missed if any of its codes is not found.

| Matcher | Missed lists | Distinct lists with a code that only 0.2.0 finds |
| --- | --- | --- |
| 0.2.0 | 65,229 | |
| With the fix above | 5,563 | 1,857 |
| With inner marks, and split codes that start with more than 4 digits | 2,841 | 11 |

0.2.0 read `·`, `'` and `*` as hyphens, and matching version 3 only as list separators. Now both readings count.
The last 11 are like `1) 850760 3604`, where 0.2.0 counted the label's digit and so found two codes. The missed lists that were sampled are of the kind
of `8507 9306`, which is also one code, or write a heading as `93:06` or `93/06`.

Those that were tried again, `8507 93:06` and `85/07/93/06`, also have the digits of one code of eight. Reading a second heading there would put `8471 3010` into chapter 30.
`SpellingsTest.knownIssueMissesAHeadingThatCanBeTheEndOfThePreviousCode` shows them.

No reader can decide all of them. Of the 1,509,212 ordered pairs of the 1,229 headings of HS 2022, 68,293 begin with a valid subheading, like `8708 9306`.
A table of subheadings would decide the other 95%, but was not built: it would flag valid codes of other editions, and the contract says that spaces in a code are ignored.
