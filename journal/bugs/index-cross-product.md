# Ordinary rules exhausted the heap of workers, intake nodes and coordinators (K20)

Found by an independent tester (a model) of the rules. An accepted import of 16,000 export-control rules ended every rule worker,
again after a restart. A dry run or recall of 2,600 changed rules ended the intake nodes, and one of 20,000 the coordinators.

**Cause.** Rules that share their first key were indexed by the cross product of their other lists, up to 8 copies for each item, and each
copy had a node and a range entry. A delta has the old and the new form of each rule, so all its rules share their first key.

**Fix.** `TreeLayout` gives the nodes below the root one budget: 256 KiB, plus 256 bytes for each rule and 8 for each item, and at most 64 MiB.
It halves the cost that one rule may have until the rules fit, before the tree is allocated. A rule whose first list alone is too costly
is only listed, at 4 bytes for each key. Candidates are evaluated in full, so no verdict changes. A delta is also no longer encoded and decoded
on its way into its index.

**Rejected.**
- Refusing such imports: they are ordinary, and stored versions and deltas would still be compiled.
- Indexing only the first condition past the budget, with range entries: by calculation, 60 MiB of origin lists would still take about 470 MB.
- One fallback for the whole tree: a few costly rules would make every cheap rule a candidate more often.

**Test.** `IndexSizeTest.indexesRulesThatShareTheirFirstKeyWithoutTheirCrossProduct` bounds the bytes that a build allocates.

**Cost.** A scan evaluates every listed rule that has its first key. A node's header has one more element. Throughput was not measured.
