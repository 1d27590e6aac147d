# The first change after a restore evicted the active version (K66)

**Found by** an independent tester (a model) of the catalog. Screens timed out from the moment that a worker built version 1004 until its activation.

**Cause.** A worker evicted every version whose *number* was 64 or more below the newest, because its report to coordinators was a mask of 64 bits. It also took
`version - 1` for the active version's predecessor.

**Fix.** It keeps the 64 newest versions by count, and lists those below the mask in its report. Letting the last bit stand for all lower versions was rejected, because
coordinators would send tasks to workers that lack the version.

**Tests.** `CatalogRecoveryTest.workerKeepsTheActiveVersionAcrossSkippedNumbers` and `NodeModelTest`.

**Cost.** A few bytes in each load report, for about a minute after such a change.
