# One wrong clock hid records and gaps (K116)

**Found by** an independent tester (a model). With one replica 2 hours ahead, half of the lookups had no record and no gap. After a removal by a leader whose clock was ahead, the feed skipped the gap of the next removal.

**Cause.** A lookup started at the replica's clock less the retention, and dropped the gaps before that. A cursor kept the highest time of a removal or recovery, and those times are not monotonic.

**Fix.** Lookups start at the purge watermark, and omit a gap only once a whole read quorum has purged its time. A cursor keeps a checksum of each reported gap. A coordinator that sees a removal whose gap has already ended by its own clock reports the rest. `HistoryGaps` is the one source of gaps for every reader.

**Test.** `GapTest.replicaWhoseClockIsAheadHidesNoRecordAndNoGap`, `feedReportsARemovalWithAnEarlierTimeThanTheLastOne` and `gapCoversARemovalByALeaderWhoseClockIsBehind`. Two tests of `DecisionLogTest` expected a gap to expire by the clock in a group without rows. They now store a row, whose purge proves the expiry.

**Cost.** Lookups list expired rows until their purge, and a cluster without any rows keeps its gaps. A cursor has 4 more bytes for each removal.
