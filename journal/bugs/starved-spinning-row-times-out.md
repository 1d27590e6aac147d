# A spinning row was not listed on a fraction of a core

**Found by** the full CI, in which `ScorersIT.poisonRowCostsOnlyItsOwnVerdict[spins]` failed now and then. Four busy loops on its three cores made it fail at the first attempt.

**How it showed.** The query got `DEADLINE_EXCEEDED` after 3 s instead of `SCORER_FAILED`, and `on_score_error=list` did not save its other rows.

**Cause.** The [fix for sound rows](sound-rows-blamed.md) needs half of the query's time as the call's CPU time, within about 0.85 of that time. So the call needs 0.6 cores.
Three copies on two cores barely have that, and a worker with a limit of half a core, as in `larkspur`, never has.

**Fix.** A worker also reports the call's *exclusive time*: the sampled time in which it was the scorer's only overdue call that a query awaited, and no other call blocked it. A pause adds nothing to it.
The coordinator charges the row that time, up to three times its own time. A fifth of a core now suffices. The quarantine still needs the own time itself, so a row that failed only by this rule gets an attempt in the next query.

| Option | Why not |
| --- | --- |
| Scale the threshold by the worker's `cores` | It knows nothing of stolen time or of other processes |
| Cancel the third copy, and throttle the second | At most 1.5 times the CPU time, and none more under a quota |
| A lower threshold for every call | Rows that starve one another would be listed again |
| Charge all of the wait | A worker that gets almost no CPU time would fail any row |

**Cost.** A call that has not returned cannot be told from a spinning one. So a sound row can be listed if it computes for over a sixth of the query's time, has no competing overdue row, and still cannot finish by the deadline.
That query would have timed out. Below a fifth of a core, a spinning row's first query still does.

This first version also [listed sound rows under ordinary load](sound-row-blamed-under-load.md), so exclusive time now excludes all other work of the worker.

**Test.** `ScorerFailureTest.failsASpinningRowOnAFractionOfACoreWithoutAQuarantine`, and `blamesNoRowThatLacksACore` for the limits.
