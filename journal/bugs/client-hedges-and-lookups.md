# Three ways in which a client failed beside a healthy coordinator

**Found by** an independent tester (a model), by reading.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Every hedge of a screen went to another event loop of the paused coordinator | A sibling loop ranked like any other coordinator of the same rack | The siblings of an attempt's silent loop rank as silent too | `FailoverTest.hedgesToAnotherCoordinatorRatherThanToAnotherLoopOfThePausedOne` |
| Long after an outage, a quiet client's screen was not hedged | Only successes repaid the retry budget, 20 for each retry | It also regains one retry a second | `FailoverTest.hedgesAgainAfterAQuietTimeThatFollowsAnOutage` |
| One slow name lookup held up all other lookups, large frames and `close` | They shared the transport's background thread | Each name in progress has a daemon thread, for which nothing waits | `NettyNetworkTest.slowNameLookupDelaysNeitherOtherLookupsNorLargeFramesNorClosing` |

Nodes resolve names through the same code.

**Cost.** In a lasting overload, each client wastes one more retry a second.
