# Late responses, and the collapse under HTTP overload (K53, K52)

**Found by** independent checks (models) of recorded requests, in [promise-check.md](../decisions/promise-check.md), and by the runs in [http-overload.md](../decisions/http-overload.md).
The collapse was [repeated on real processes](http-reconnect-collapse.md), but the recorded runs were not. So it is unknown how much of the recorded lateness each cause below explains.

| Cause | State | Test |
| --- | --- | --- |
| An HTTP query had no timer until it was uploaded, parsed and started on the event loop. A stalled upload or a queue for the parser delayed its 504 | Fixed: the I/O thread answers 504 itself, 10 ms after the deadline. The margin lets the query's own timeout, which names its cause, come first | `ActiveRequestTest.timesOutAQueryThatWaitsForItsBodyOrItsParser` |
| A Java future expires on the client's only thread, so it is as late as that thread is busy | [Fixed later](late-client-timeouts.md) | `DeadlineTest` |
| A refusal uses the thread of the answers. Once refusals are late, callers reconnect, and that cost keeps them late | [Partly fixed](http-reconnect-collapse.md) | `LoadShedderTest`, an expected failure with the real shedder on a modelled thread |

The timer needs `deadline_ms` within the first 256 bytes of a body that is still arriving, or within either end of a complete one. It costs one timer for each connection.

**The Java client on real processes.** On a loaded host, bursts of 2,000 to 50,000 screens with deadlines of 150 ms had their last outcome 24 to 106 ms late. No single large call was the cause: a screen of
10,000 scans, a sweep of 520,000 rows, and a change and a read of 200,000 rules each delayed another task by at most 24 ms of the thread's CPU time. A second thread for timeouts would run callbacks
concurrently in programs that rely on the documented single thread, so it was not added.
