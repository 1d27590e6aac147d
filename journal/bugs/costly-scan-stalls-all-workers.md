# One scan made half of all screens and every sweep miss (K128)

**Found by** an independent tester (a model). Against 20,000 fuzzy names, a misdecoded shipper of 2,048 characters took 0.2 s and a contrived one 2.4 s. Half of the ordinary screens missed for as long as sweeps covered that scan.

**Cause.** A lattice ran every phrase through sets of thousands of nodes, and the fuzzy search probed every run of tokens in each of about a hundred readings.
The row could not be interrupted and ran on the event loop. The worker fell silent, so the coordinator moved the row to the next. No query lasted long enough to cache the verdict.

**Fix.** The matcher is cheaper and counts its steps. A slice aborts a row after 100,000, and `CostlyRows` joins it once on another thread and caches the result. See [costly-rows.md](../decisions/costly-rows.md).
An intake node's inline `where` has the same budget for a page, and then filters it in the background. Deltas, recalls and match details already ran off the event loop.
The same search found that supplementary letters were folded again for each reading (112 ms for 1,000 rare ideographs), so their folding is now cached too.

**Tests.** `CostlyRowsTest`, `MatchCostTest`, `FilteredScanSourceTest.filtersAPageWithCostlyCodesInTheBackground`. Both scripts pass, with no missed screen in 50 s after the trigger.

**Cost.** A costly row wastes about a millisecond before it moves, also when its result is cached. The cache takes up to 8 MiB. A store that has met a lattice keeps 8 bytes for each distinct phrase, which its compiled size omits.

**Later.** A `where`, a recall and match details abort with their query too, and a rebase has a budget for its batch. `FilteredScanSourceTest.abortsACancelledTest…`, `ColumnFilterTest.passesARowThatIsTooCostlyToRuleOut` and `ReuseTest.joinsRowsAgainThatExceedTheBudgetOfTheirBatch` show the budgets.
