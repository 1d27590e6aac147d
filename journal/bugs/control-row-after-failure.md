# Two ways in which the control row misled a worker

**Found by** running `ScorerSandboxTest.neverBlamesAHealthyRowAmongRandomBadOnes` with 400 seeds instead of its 20. Four failed.

| Cause | Effect | Fix | Test |
| --- | --- | --- | --- |
| A call still waited for a lock in a process that another row had ended or filled. The control row succeeded in the standby | A sound row counted as overdue there, and after a second worker it got `SCORER_FAILED` | A fatal result gives up every other call of that process | `doesNotBlameARowThatLingersInAFailedProcess` |
| Repeated rows of 5 s raised the timeout until one succeeded in time, and it became the control row | Each isolated row waited 5 s for it, so a sound but suspected row timed out long after the faults | The control row must come from a batch within 30 ms of the fastest | `keepsAFastControlRowAfterSlowRowsHaveRaisedTheTimeout` |

The first attempt at the second fix compared only ordinary batches. Three of 1,000 seeds still failed, on workers whose first success was such a slow row.
With the control rows' own times included, 1,000 seeds pass.
