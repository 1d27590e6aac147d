# A recall split a slice into itself (K39)

**Found by** two independent testers (models), of the query engine and of the scan storage.

**How it showed.** A recall of a few hundred valid scans of 49 KB in one second read the same slice until its deadline.

**Cause.** A slice that lists over 512 KiB is split by half of its real row count, but the splitter estimates a key partition by the mean. For a partition with twice
the mean, it returned the slice itself.

**Fix.** If the splitter returns one slice, the reader halves it by key. Each `PARTIAL` reply thus makes progress.

**Tests.** `SliceReaderTest`.

**Cost.** None. Each partition still reads its whole second, so such a recall is slower than a sweep of the same scans.
