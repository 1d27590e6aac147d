# A ready node had unverified tables (K82)

**Found by** an independent tester (a model).

**How it showed.** A node with one bad sector in a table was ready, so the loss of its peer's disk destroyed 367 scans. `accept-loss` did not end the outage, because the next read found the damage again.

**Cause.** A start read only each table's summary, and the scrubber took hours.

**Fix.** After a start the node serves at once, and verifies its tables in the background. Until then it is unready, reports no group to the planner, and reports no copy as complete. A start with `accept-loss` verifies each table while it loads.

A second status, such as "ready but unverified", was rejected. Restarts, replacements, the planner and operators' own probes would each have to learn it, and P8's assumption already names readiness. Skipping recently verified tables was rejected because damage does not change a file's time.

**Tests.** `TableTest.nodeIsReadyOnlyAfter…`, `nodeServesWhileItVerifies…` and `acceptedLossIncludesTheDamageOfTables`, and both scripts.

**Cost.** Each start reads every table once, so each batch of a rolling restart takes that much longer. `cluster up` returns once the nodes serve, and names those that are still verifying.

One run of `shunt bench history --scans 10000000`, on four cores of a loaded machine: a killed replica served again after 4.2 s, with 55 tables still to verify, and none of 2,602 screens missed. The verification itself was not timed, and a week of scans was not run.
