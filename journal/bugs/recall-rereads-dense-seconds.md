# A recall reads a dense second many times

**Found by** an independent tester (a model) of the limits: a recall of 2,000,000 matching rows timed out at 60 s. One replica group had 100,000 scans for each second of `scanned_at`.

**Cause.** A slice lists at most 512 KiB. The index finds rows by second, so a larger second is split by row key, and the replica reads the whole second for each
of those slices. The bytes read grow with the square of a second's matching scans.

**Measured** on real processes on four shared cores, one run each: 55 s at 100,000 scans a second, and 32 s at 2,000. No small screen failed.

**Partial fix.** A key partition may list 2 MiB, so a dense second has a quarter of the slices. The cost still grows with the square.

One cluster for each build, on five cores of a busy machine, with 300,000 matching scans in three seconds and a small screen every 20 ms. The earlier build had time for only two recalls.

| Limit of a partition | Recall, s | Pages read | Screens' p95 meanwhile, ms |
| --- | --- | --- | --- |
| 512 KiB | 29.9, 36.7 | 9,508, 14,116 | 37, 21 |
| 2 MiB | 20.7, 18.6, 18.1 | 2,623, 3,663, 3,663 | 65, 41, 35 |

**Cost.** Screens beside such a recall have that longer tail, probably because its replies hold the connection and the event loop for longer. So the limit was not raised further.

| Option (not built) | Why not |
| --- | --- |
| Split a second by time | Extents on disk are indexed by whole seconds, so each slice would still read all of it. Scans can also share one instant |
| A replica keeps the sibling partitions of its last read | The siblings go to other replicas, and a later call must not get rows that were read before it |
| Slices that continue at a cursor | It is the full fix, but needs digests that replicas can compare although their logs differ in order |

Sweeps of 100,000 rows of 4 KiB were not examined.

**Tests.** `SliceReaderTest.listsMoreBytesOfAKeyPartitionThanOfAWholeRange`, and `SliceTest.readsASecondAboutOnceHoweverManySlicesItHas`, a known issue.
