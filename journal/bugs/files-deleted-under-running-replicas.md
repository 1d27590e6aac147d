# Files that were deleted under running replicas went unnoticed (K83)

**Found by** an independent tester (a model).

**How it showed.** The files in `scans/` were deleted on all running nodes. Sweeps answered 200 without the scans.

**Cause.** A reload took the last segment's id from the journal and the directory, which were both gone.

**Fix.** A reload also compares the disk with every segment that the process had in memory. One that is missing or shorter is damage. An id without a commit, and a purged segment, do not count.

**Tests.** `DurableReadinessTest.refusesReadsAfterFilesAreDeleted…` and its random sequences, and the tester's script.

**Cost.** None.
