# Queued entries taken for stored ones (K2, K57, lead L1)

**Found by** two independent testers (models), of the catalog and of the replicated log. With a partition and one slow fsync, a follower applied an entry that was never committed.
Rule changes then failed for good, or the follower was elected and an acknowledged ban was lost.

**Cause.** Ratis 3.3.1 queues appends, and identifies a queued one by its first index alone. It answered a new leader's append with the result of the old leader's, and accepted a
heartbeat whose previous entry was only queued. Both commit what the log holds at that index, and the first also acknowledges entries that the follower lacks.

**Fix.** The queue is disabled. `RequestSequencer` submits an append only after the previous one is durable, and a heartbeat commits nothing meanwhile. A failed append reopens the log.

**Rejected.** Disabling the queue alone acknowledges a repeated append from the cache. Waiting for the flush index alone does too, while that index describes replaced entries.

**Tests.** In `RaftRulesIT`: `appendDoesNotCommitTheUnflushedEntryThatItReplaces` and `heartbeatDoesNotCommitAnEntryWhoseReplacementIsQueued`.
`repeatedAppendIsNotAcknowledgedBeforeItsFlush` guards against the two rejected options, and passes on 0.2.0.

**Cost.** None in formats or messages. A leader already sent one request at a time.
