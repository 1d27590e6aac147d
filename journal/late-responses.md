# Late responses, and the collapse under HTTP overload (K53, K52)

**Found by** independent checks (models) of recorded requests, in [promise-check.md](promise-check.md), and by the runs in [http-overload.md](http-overload.md).
The collapse was [repeated on real processes](http-reconnect-collapse.md), but the recorded runs were not. So it is unknown how much of the recorded lateness each cause below explains.

| Cause | State | Test |
| --- | --- | --- |
| An HTTP query had no timer until it was uploaded, parsed and started on the event loop. A stalled upload or a queue for the parser delayed its 504 | Fixed: the I/O thread answers 504 itself, 10 ms after the deadline. The margin lets the query's own timeout, which names its cause, come first | `ActiveRequestTest.timesOutAQueryThatWaitsForItsBodyOrItsParser` |
| A Java future expires on the client's only thread, so it is as late as that thread is busy | Open. A second thread would break the promise that futures complete on one | `DeadlineTest`, an expected failure |
| A refusal uses the thread of the answers. Once refusals are late, callers reconnect, and that cost keeps them late | [Partly fixed](http-reconnect-collapse.md) | `LoadShedderTest`, an expected failure with the real shedder on a modelled thread |

The timer needs `deadline_ms` within the first 256 bytes of a body that is still arriving, or within either end of a complete one. It costs one timer for each connection.
