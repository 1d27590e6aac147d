# A recall reads a dense second many times

**Found by** an independent tester (a model) of the limits: a recall of 2,000,000 matching rows timed out at 60 s. One replica group had 100,000 scans for each second of `scanned_at`.

**Cause.** A slice lists at most 512 KiB. The index finds rows by second, so a larger second is split by row key, and the replica reads the whole second for each
of those slices. The bytes read grow with the square of a second's matching scans.

**Measured** on real processes on four shared cores, one run each: 55 s at 100,000 scans a second, and 32 s at 2,000. No small screen failed.

**Open.** A fix needs slices that continue at a cursor, and digests that replicas can compare although their logs differ in order. Larger slices would hold the
coordinator's event loop for longer. Neither was tried.

**Test.** `SliceTest.readsASecondAboutOnceHoweverManySlicesItHas`, a known issue.
