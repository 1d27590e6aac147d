# One recall blocked a coordinator for over a minute (K24)

Found by an independent tester (a model) of overload. After 1,008 edits of three matching rules, a recall of 500 scans left screens and its own
deadline unanswered for over 70 s.

**Cause.** To find a milder verdict in between, the comparison translated a row's match to the end of each form, and each translation read
all forms. It did that for 256 rows in one step of the event loop.

**Fix.** `findMildestVerdict` takes one pass over the sorted starts and ends of the forms. That alone leaves a row's time linear in up to
64 MiB of forms, so smaller steps were rejected: `RecallDifferences` compares in the background, in batches of at most 1,024 rows or about 50,000
rules, and no batch starts after the query has ended.

**The same mistake elsewhere.**
- A rebase committed the changes of up to 2,000,000 rows in one step, and held them unreserved until then. It now commits batches of about 20,000 rule ids.
- A rebase counted the differing forms once for each cohort of rows, on the loop. It now counts once for each version.
- The candidate filter evaluated every matching form. It runs off the loop, but now stops at the first.

**Tests.** `LargeFilterTest.recallsAcrossManyEditsOfAMatchingRule`; `VersionDeltaTest` compares the mildest verdict with whole evaluations;
`RebaseTest.rebasesInSeveralBatches`. In the tester's case the recall took 1.4 s and the slowest screen 58 ms (one run, on four shared cores).

**Cost.** One hand-off between threads for each batch.

A row with very many matches had [further causes](large-matches.md).
