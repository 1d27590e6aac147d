# No leader at a round trip of 400 ms

**Found by** an independent tester (a model) of [the fix for distant links](distant-catalog-links.md), which did not cause it. At 450 ms between the replicas, the leader stepped down, none followed,
and a ban got `OUTCOME_UNKNOWN` until the delay ended. At 350 ms it was published.

**Cause.** Ratis abandons a pre-vote after at most 400 ms. [The backoff](slow-fsync-elections.md) counts only real votes, which never start.

**Open.** No fix was tried. Backing off at every failed pre-vote would slow the election after each outage, so it would have to count only late replies. Calls between replicas also time out after 1 s,
and a follower resets its timeout at each heartbeat, which arrives once per round trip.

**Test.** The expected failure `RaftRulesIT.knownIssueNoCandidateWinsIfTheRoundTripExceedsTheInitialTimeout`, at 400 ms.

**Review** of the test's change from 800 ms to 400 ms, by a model that did not write it: accepted, as strict for an expected failure. With today's timeout, replies still take 800 ms, and the assertion is unchanged.
With `INITIAL_TIMEOUT_MILLIS` raised to 750, the new test reported that the issue was gone, and the old one did not. Once it passes, it proves only 400 ms, so a fix also needs a test at the reported 450 ms and above.
A fix that leaves `Elections.getTimeoutNanos` unchanged still faces 800 ms.
