# Sweeps starved merges, and digest paging was quadratic (L18)

**Found by** an independent tester (a model) of the scan storage, by reading. Both were then reproduced in tests.

**Cause.** A merge's reads queued behind up to 32 MiB of sweeps' reads, and were refused beyond that. Each digest query also covered all remaining seconds, so the
pages of a long retention took quadratic time on the event loop.

**Fix.** A merge has one page in flight, so its reads go to the front of the queue. A digest query and its page cover at most 64 spans of 64 seconds.

**Tests.** `MergeLimitsTest.recoversFromPeersWhoseSlowDisksAreSaturatedBySweeps` and `comparesALongRetentionInPagesOfBoundedSize`.

**Cost.** Comparing equal replicas takes one round trip for each 68 minutes of scans.
