# One group without a quorum throttled the feed of all (K121)

**Found by** an independent tester (a model). An archive lost about 30% of a healthy group's records to the retention.

**Cause.** Every page waited for every group, and a failing fence takes 1 s.

**Fix.** Each group advances by itself, and a page waits for no fence that follows a failure ([design](../decisions/readers-of-records.md)).

**Test.** `ReaderTest.failingGroupDoesNotThrottleTheOthers` and `feedHasEveryRecordAfterRandomFaults`.

**Cost.** Up to 32 MiB of finished reads on each event loop.
