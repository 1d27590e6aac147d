# One costly scan still made sweeps miss, after a rule change or with a filter

**Found by** an independent tester (a model), who tried to break [the fix of K128](costly-scan-stalls-all-workers.md) with fields of 2,048 characters of mixed damage and four 500 ms sweeps a second.
After a small rule change, the sweeps that covered the cached scan kept missing. With a `party` filter, so did those whose window excluded it.

**Cause.** That fix assumed that work off the event loop was harmless. But `RebaseBatch` joined the row with the delta without a limit, and committed only through a sweep that had ended by then.
`FilteredScanSource` tested the row again for each read, on the one thread that all filtered reads share. Neither kept a result, so each sweep repeated the work.

**Fix.**
- `RebaseBatch` gives each row a `StepBudget`. A row that exceeds it keeps its scores and goes to a worker, whose `CostlyRows` shares and caches the join.
- `VerdictRebaser` aborts within a row once its pass is abandoned. It has no budget, because its work ends with its query, and later sweeps take the path above.
- A filtered read that meets a costly row releases its slot, and is read again in a second queue with its own thread. `CostlyFilterResults` caches the row's result by filter and payload, also for a sweep's row count.

**Rejected, unmeasured.** A cache alone would let each new filter block all others. Passing the row unfiltered to a worker would change the protocol.

**Tests.** `ReuseTest.joinsOnlyACostlyRowAgainAfterASmallChange`, and five cases in `FilteredScanSourceTest`. The abort in `VerdictRebaser` has no test of its own.

**Cost.** An intake node has one more thread, and two caches of up to 8 MiB. Each filtered page hashes its `where`. A costly row is joined with all rules once for each rule version that sweeps use.

**Open.** A cancelled read finishes its current row (`FilteredScanSourceTest.abortsTheCurrentRowOfACancelledRead`).
Recalls and previews test a costly row against their delta several times, without a limit or a cache (`isCandidate`, `findForms`, `findNeededScorers`, `RuleMasks`). That is from reading the code, and was not measured.
The other uses of `StepCounter.UNLIMITED` handle rule items, short cacheable HS codes, match details, the command line or tests.
