# A sound row that a CPU limit starved was listed

**Found by** the author of [the previous fix](sound-row-blamed-under-load.md), and two leads by an independent tester (a model).

**How it showed.** On an otherwise idle worker with 0.4 cores, a row that needs 45% of the query's time was in `failed_rows`. Some blamed rows got 422 after the load had stopped. A call that waited in the queue of its scorer's executor gained own time.

| Cause | Fix |
| --- | --- |
| A call was charged its wait for a core, up to twice its own time | That charge no longer decides a result. A query that lists rows, and a step of a recall job, need the own time itself |
| An isolated row failed on a quarter of the query's time, however long it had waited for a core | Its worker subtracts that wait, down to half of the own time. A starved row then needs half of the query's time, like any other |
| The quarantine accepted that quarter too, which explains the later 422 by reading | It needs half |
| A wait for a future counted as waiting for input | `ExecutorThreads` counts the threads that run a task. If fewer do than calls wait, the younger calls are blocked. While a task needs a core, a waiting call gains only that task's CPU time |

An independent tester (a model) broke the first version of that in two ways. It missed tasks of `thenApplyAsync`, so any pool thread that is not idle now counts. And it took a background task for the cause of other calls' waits, so that hung rows were never listed.
The tasks that run while the process is first idle are now omitted. One that starts later still makes a query with several hung futures time out.
Reading the executors' queues would be exact, but needs `--add-opens`, which would probably cost the scorer processes their AOT cache.

**What remains, and why.** A call that has had *c* of CPU time and has not returned may spin, or may need *c* + 1 ms. No worker can tell.
`ScorersIT.poisonRowCostsOnlyItsOwnVerdict[spins]` expects 422 for the first query with a spinning row, also on a starved machine, so a sound row in the same position gets that 422 too.
The charge therefore stays for a query without `on_score_error: list`, which has no verdicts either way. It changes only the error, from 504 to a 422 that names the row, and is not remembered.

| Option | Why not |
| --- | --- |
| No charge at all, with only two copies and a later report | By arithmetic, the first query still needs 0.53 cores for the call. Four busy loops on three cores leave it 0.5 to 0.6 |
| Add up the CPU time of all copies | Three copies of 0.2 s say nothing about a row of 0.3 s |
| Compare the call with the scorer's usual cost | The testers' sound rows were also 10,000 times as costly as the others |

**Cost.** Below 0.6 cores, the first listing query with a spinning row times out. The call keeps its own time, so from 0.3 cores the second lists it.
While an awaited overdue call waits for a future, its process takes a thread dump every 20 ms.

**Tests.** `ScorerFailureTest.listsNoSoundRowThatACpuLimitDelays`, `ScorerSandboxTest.listsNoSoundIsolatedRowThatACpuLimitDelays` and `ProcessSandboxTest.countsNoWaitInTheQueueOfAScorersExecutorAsOwnTime`.
What remains has expected failures in `ScorerFailureTest` and `ProcessSandboxTest`. Sampling the background tasks again at later idle times was considered and not built: a task that a
call has left running would then hide later tasks of the same method on its thread, and the sound rows that wait for those would be listed.
