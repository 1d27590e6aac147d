# Sound rows were listed as failed (K106, N15)

**Found by** an independent tester (a model).

**How it showed.** Rows that take 200 ms to 1 s were in `failed_rows`, and then got 422 for a minute: on shared cores, after a pause of the workers, behind another row's lock, and after their isolated call was ended for its time slice.

**Cause.** A worker reports `OVERDUE` about 20 ms into a call. Two such reports failed the row at 7/8 of its time, whatever had happened to the calls since.

**Fix.** `OVERDUE` now only starts the retries. Each request asks its worker to report, just before the expiry, the call's *own time*: its CPU time, plus the sampled time in which it sleeps or waits for something other than another call's lock.
A sample counts at most two intervals, so a pause adds nothing. `OverdueEvidence` needs half of the query's whole timeout from one worker, and a quarter from another. The quarantine applies the same test to each later query.
An isolated call yields before it has that evidence only to a more urgent row, and is then queued again. A call that is blocked beside one with 200 ms of own time gets an isolated duplicate. A score cancels the other copies.

| Option | Why not |
| --- | --- |
| A share of the time that was left at the first report | A row that starts late would fail on a few milliseconds |
| A share of the call's own elapsed time | A spinning row on a busy worker never gets it. Own time adds up across queries instead |
| Evidence as soon as it is reached | A row that needs 60% of the time would be listed if its worker paused afterwards |

An independent tester (a model) broke the first version in three ways. A semaphore names no owner, so `CallWaits` also knows such classes, and any object that two calls await. A native polling loop looked runnable, so the kernel's state now decides. And a coordinator of 0.5.0 took a report for scores, so it gets none.
Waits in a saturated executor of the scorer were [fixed later](starved-sound-row-listed.md).

**Cost.** Isolated rows that hang are listed more slowly, and their query can time out instead. With a worker of 0.5.0, its `OVERDUE` still counts.

**Test.** `ScorerFailureTest.blamesNoSoundRowWhileTheWorkersPause`; `ProcessSandboxTest` for the state and own time of a blocked call; `OwnTimeTest` for a starved or paused one.
