# Large changes over slow links between replicas (lead L19)

**Suspected by** an independent tester (a model) of the catalog, and reproduced with `tc` on the connections between three replicas.

**Cause.** The call timeout of 1 s was only one of four. While a request is in transit no heartbeat is, so the follower stood for election and the leader stepped down. And a chunk of 256 KiB
was requested again every 100 ms, so below about 20 Mbit/s its copies made the next one time out.

**Fix.** A replica reports every 100 ms that it is still receiving or handling a request, which renews the call's timeout and counts as an answer to the leader. It does not stand while it
downloads. Between replicas, chunks have 64 KiB and are requested once.

A change of 3 MiB, one run each on a busy machine:

| Mbit/s | 0.2.0 | With progress reports | With the new chunks too |
| --- | --- | --- | --- |
| 50 | 1.0 s | 0.9 s | 0.9 s |
| 10 | Failed for 40 s | Failed for 40 s | 3.1 s |
| 4 | Failed for 40 s | Failed for 40 s | 7.2 s |
| 2 | | | 13.7 s |
| 1 | | | Failed for 40 s |

At 1 Mbit/s one chunk delays the reports by more than the election timeout, which is the probable cause of that failure.

**Tests.** `RaftRulesIT.followerOnASlowLinkRequestsEachChunkOnceAndReportsProgress`. `RatisLogIT.largeChangeCommitsOverSlowLinksBetweenReplicas` guards against the additional round trips, and passes on 0.2.0.

**Cost.** One field in the wire protocol. A large entry takes eight round trips instead of two. If a leader dies during a transfer, the election starts up to 800 ms later.

## Below 2 Mbit/s

**Cause.** A chunk had 800 ms, and two followers share the leader's link. At 1 Mbit/s their chunks of 64 KiB take over a second, so every transfer failed and started again.

**Fix.** The receiver asks for the size that has taken 150 ms, from 2 to 64 KiB, and waits 5 s for it. It still stands for election 800 ms after the last chunk. A longer timeout alone was rejected, because heartbeats
wait behind a chunk.

With each replica's uplink limited by `tc`, one run each, a change of 1 MiB at 1 Mbit/s failed for 70 s before, and takes 15.6 s. One of 0.4 MiB at 0.25 Mbit/s takes 31.4 s. The leader stayed the same. Both are close
to the time for two copies, and the caller repeats the request with its idempotency key.

**Tests.** `RaftRulesIT.followerReceivesAnAppendAtAQuarterMegabitPerSecond` and `RequestForwardingTest.chunksBetweenReplicasFollowTheSpeedOfTheLink`.

**Cost.** One field in the wire protocol. A replica's first large transfer takes five more round trips. For long round trips, see [distant-catalog-links.md](distant-catalog-links.md).
