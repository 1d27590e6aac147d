# Shadow rules and match details

**Problem.** An analyst could not try a rule without enforcing it, and no result said what had matched. Neither feature may slow or fail the queries that do not use it.
The options below were compared by design; only the chosen ones were built.

## Shadow rules

| Option | Outcome |
| --- | --- |
| Tagged ids in the list of rule ids | Every count, limit and record would have to remove them, and one that forgot would change a result |
| **A list of their own in `Match`** | Chosen. Code that ignores it can lose a shadow rule, but changes no verdict |

3,334 rules that match each of 3,000 scans exceed a query's 10,000,000 matches. So a row keeps 32 shadow rules and a flag, and the join evaluates no further ones.
A rebase cannot know the 33rd, so a truncated list stays flagged, and is only a subset. The join still collects every candidate, so very many broad shadow rules cost time.

A recall lists changed verdicts. If a shadow form made a scan a candidate, one broad rule would bring every stored scan into its limit of 2,000,000, so none does.

## Match details

| Option | Outcome |
| --- | --- |
| Every join returns details | Every worker would hold each item as written, and flagged rows would share fewer matches |
| A flag on the join | The same memory, and shared screens, cached verdicts and rebases would each need two kinds of match |
| The client computes them | It would need the matcher, and a controller's token reads no rules |
| **The coordinator adds them to each page** | Chosen. It reads the page's rules by id with `get_delta`, and indexes each item as a rule |

The cost is a read from the catalog for each rule, version and event loop, and one step in the background for each page with a flagged row. Concurrent queries share a read.
On a new local cluster, a first screen of two scans with details took 17.8 ms and a second 4.8 ms. The compiled rules have a limit of their own, and are outside the budget of query memory.
