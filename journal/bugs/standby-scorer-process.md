# One query with many harmful rows stopped the scoring of others

**Found by** a developer (a model), while measuring [scorer processes](../decisions/scorer-processes.md). The first batches of one query with hundreds of rows that crash or lock a scorer
reached every worker at once. Other queries timed out until a process had started.

**Cause.** A successor was started only after the failure. A worker also did not know which query a row belongs to, so coordinators avoided it for all queries.

**Fix.**

- Each worker keeps a standby process, which has scored one row. It takes over at the next run after a crash or an exit, and as soon as a control row is overdue.
  A run stays in the process of its first call.
- Tasks carry a hash of each query. The query of a suspected row gets `QUERY_PAUSED` from that worker until the next standby is ready, so it cannot end that one too. Its coordinator avoids the worker for that query only.
- Of the calls in a stalled process, only those that started first are suspected. The others run again in the standby.
- A stalled process whose calls return within 250 ms becomes the standby, so a machine that is merely starved starts no JVM. A second stall with no success in between does not fail over.

Sending a query's first batch to one worker was rejected: the harmful rows can come later. So was a process for large queries, which would still harm each other.

**Measured** with five workers on three cores, and a scorer whose constructor takes 1 s. A screen with `list` held 300 harmful and 300 sound rows, and a sweep over them followed.
About 40 ordinary screens a second had a deadline of 500 ms. Each figure is one run, and counts the ordinary screens that failed.

| Harmful rows | Beside the screen, before | After | Beside the sweep, before | After |
| --- | --- | --- | --- | --- |
| Halt | 121 of 307 | 0 of 311 | 81 of 190 | 0 of 195 |
| Crash natively | 163 of 305 | 0 of 311 | 88 of 190 | 0 of 192 |
| Block with the scorer's lock | 82 of 309 | 0 of 310 | 100 of 191 | 0 of 196 |
| Spin | 0 of 299 | 0 of 305 | 0 of 191 | 0 of 194 |
| Throw, as a control | 0 of 118 | 0 of 117 | 0 of 119 | 0 of 119 |

**Cost.** One more idle JVM for each worker and version of the scorers, with its own copy of the model. A task grows by about 5 bytes for each query.

**What remains.** `ScorerSandboxTest` has the first two as expected failures. The third [has been fixed](../decisions/scorer-batches.md#which-known-issues-can-be-avoided).

- The harmful query itself still times out. A row is blamed only after it has run alone on two workers, so 300 rows need 600 process starts. Fewer would blame sound rows.
  On the virtual clock, with starts of 1 s and a deadline of 10 s, 300 rows that spin or hang without a lock are listed, and 1,000 time out.
- A second such query within one start ends the process that took over.
- A sound row that is running in the same process at a crash is suspected too, and waits for an isolated process. That needs a worker with several scorer threads, or a crash that takes a while.

**Test.** `ScorerSandboxTest.answersOtherQueriesWhileOneQueryHarmsEverySharedProcess`, and `ProcessSandboxTest` with real processes.
