# The feed's expiry gap started after a lost record's verdict

**Found by** the first 300 [aging seeds](../decisions/aging-seeds.md), in two runs of an earlier draw. It was not shown on real processes.

**Symptom.** A consumer fell behind the retention, and got a gap from 32.5 s. Records of verdicts from 27.7 s were missing too.

**Cause.** The gap started at the cursor's position, which is a feed time. A record that waits in its spool, here for slow disks, gets a feed time long after its verdict.
The reader cannot know that delay, because the row is gone.

**Fix.** The feed's gaps for purged rows have no start. A consumer thus learns less about which times are complete; the page's earlier `position` was never a bound on verdicts' times.

**Tests.** `FeedTest.expiredCursorGetsOneGapAndTheRetainedRecords`, and seed 400000012 in `AgingRunTest`. With the fix undone, it and five more of 160 seeds fail.
