# Decision rows were refused after a correction of the clocks

**Found by** `bin/shunt simulate random-faults --seed 280006729`.

**How it showed.** Two recall jobs stayed `RUNNING` with no progress. A job commits a checkpoint only after its decision records are confirmed, and
the replicas confirmed no decision row of the coordinator any more. The records stayed in its spool.

**Cause.** The coordinator started while its wall clock was two hours ahead, so its steady clock (the wall time at start plus the monotonic time since) kept that error.
A write quorum was ahead too, and its feed clocks advanced by two hours. After the correction, `FeedClock` had to ignore those feed clocks, so that a row with the present time
would reset them. It compared them with the steady clock, found them valid, and kept choosing times that the replicas refused as too far ahead.

**Fix.** The comparison uses the coordinator's wall clock, as the reset in `FeedHorizon` uses the replica's.

**Tests.** `FeedTest`, and the seed in `RandomFaultRunTest`.
