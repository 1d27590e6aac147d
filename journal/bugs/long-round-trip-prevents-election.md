# No leader at a round trip of 400 ms

**Found by** an independent tester (a model) of [the fix for distant links](distant-catalog-links.md), which did not cause it. At 450 ms between the replicas, the leader stepped down, none followed,
and a ban got `OUTCOME_UNKNOWN` until the delay ended. At 350 ms it was published.

**Cause.** Ratis abandons a pre-vote after at most 400 ms. [The backoff](slow-fsync-elections.md) counts only real votes, which never start.

**Fix (N25).** Backing off at every failed pre-vote would slow the election after each outage. `Elections` instead measures each pre-vote's round trip, even if Ratis has abandoned it.
From 150 ms to the nearest majority, it adds twice that time to both timeouts. A short interval between a leader's requests takes it back. A leader keeps its heartbeat interval.

**Limit.** Calls between replicas still time out after 1 s.

**Cost.** On such links a failover takes two further round trips. One more field of Ratis is set by reflection.

**Tests.** `RaftRulesIT.candidateWinsAlthoughTheRoundTripExceedsTheInitialTimeout`, which was the expected failure, and `RatisLogIT.changeCommitsAtARoundTripAboveTheInitialElectionTimeout`, at 500 ms.

**Review** of the test's change from 800 ms to 400 ms, by a model that did not write it: accepted, as strict for an expected failure. With today's timeout, replies still take 800 ms, and the assertion is unchanged.
With `INITIAL_TIMEOUT_MILLIS` raised to 750, the new test reported that the issue was gone, and the old one did not. Once it passes, it proves only 400 ms, so a fix also needs a test at the reported 450 ms and above.
A fix that leaves `Elections.getTimeoutNanos` unchanged still faces 800 ms.

**On real processes,** with a delaying proxy between three replicas, a ban was acknowledged 5.1, 6.8 and 9.7 s after the leader was paused, at round trips of 400, 600 and 900 ms. Its first attempt got `OUTCOME_UNKNOWN` each time.
