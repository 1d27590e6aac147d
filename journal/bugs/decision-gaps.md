# A decision search omitted verdicts outside its gaps (K13, K43, K45)

**Found by** independent testers (models) of recorded histories, of the clients and of power loss.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With several loops, a crash, a rotation or an unfinished search lost verdicts outside the gap | Gaps were bounded by adjacent lines, but each loop wrote its own batches | One `Backlog` for all loops, which reads the clock under its lock. The format is now 3 |
| `--log` reported no gap after a crash | Only the next run wrote that gap | An offline search adds one unless the log ends with `stop` |
| A run that could create no file left no gap | The previous `stop` stayed the last line | A marker beside the directory, from each start until the log records it. It also covers `decision_log_mib: 0` |
| After a start with a slow clock, `from` skipped a file with later records | Files were skipped by the next header alone | The file's own last times must agree. A backward step starts a new file |
| After the first fixes, a crash could still hide verdicts that a slow disk had dropped | Their gap record followed the whole batch | It precedes the next record |
| Power loss dropped a synced file | Its directory was never synced | It is, with the file's first sync |
| A continued search returned the same page forever (K43) | All records of a query have one time, and a search continues by time | A search keeps its earliest findings, and reports each further hundred with one time a nanosecond later |

| Option | Result |
| --- | --- |
| Keep the batches apart, and log the time up to which all loops are complete | Not tried: idle and stalled loops must report too, and each kind of gap needs its own rule |
| Never let the log's time go backward | Rejected: after a clock that was a year ahead, every record would have that time |
| A continuation token for K43 | Rejected: programs that follow the manual continue by time |

**Cost.** Loops encode small screens' records under one lock. Gaps in files of format 2 extend to the start of their run. A coordinator that cannot create the marker does not start.

**Later.** Deleted files were still assumed to be older than the remaining ones, which [a backward step of the clock falsifies](deleted-decisions-after-clock-step.md).

**Tests.** `DecisionGapTest`, whose cases failed before, except the one on rotation. `DecisionLogTest` searches open logs offline, so its helper now omits the new gap.

## A timeout with a logged verdict (K45)

A screen that got 504 was in the log. The coordinator logs when it sends a result, and the client, gateway or HTTP layer can afterwards find that the deadline has passed.
No log can exclude that: to log only after an acknowledgement would lose every delivered verdict whose acknowledgement is lost or whose caller dies, which is the worse error.
Even a plain HTTP screen is usually forwarded to another coordinator, which logs it. The manual now says what a record means.
