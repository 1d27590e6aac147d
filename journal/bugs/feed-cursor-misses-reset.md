# The feed stalled after a clock correction, and reported that it had caught up

**Found by** random faults, seed 280003575, as verdicts with neither a record nor a gap (P9).

**Cause.** A coordinator and a write quorum were at least 9 minutes ahead, and a cursor followed them. After the correction, the replicas [reset their horizon](../decisions/decision-feed.md#clocks) to 5 minutes ahead and raised their generation.
The cursor was then 4 minutes ahead of the fence. `FeedPoll` rewound a cursor that was over 5 minutes ahead, and took any other for caught up without a read. But only a page has the generation.

The records were confirmed and stored. By the code, the cursor would have been rewound once the fence reached it, up to 5 minutes later. A consumer that stopped at "caught up" lacked them.

**Fix.** A cursor that is ahead of the fence reads the last nanosecond before it, for the generation. The group counts as caught up only after that read. No message changed.
Rewinding every such cursor was rejected, because one is also slightly ahead after it moves to a coordinator with an older fence.

**Tests.** `FeedTest.cursorAheadOfTheFenceRewindsAfterAReset`, and the seed in `RandomFaultRunTest`.
