# Deleting the newest decision log files of a stopped coordinator left no gap

**Found by** a review (by a model) of the limits that [an earlier fix](deleted-open-log-file.md) had recorded, and reproduced on real processes.

**How it showed.** After a clean stop, the last run's files, or all files, were deleted. A search then had neither their verdicts nor a gap.

**Cause.** The remaining log ended with an earlier run's `stop`, and the next run reused the file numbers.

**Fix.** A stop records the number of its file in the name of an empty file beside the directory, `decisions.last-N`. The next run continues after it, so a search finds a missing number. A search with `--log` compares it with the last file.

**Test.** `DecisionGapTest.coversTheVerdictsOfFilesThatWereDeletedWhileTheCoordinatorWasStopped`.

**Cost.** One more file, and one more sync at a stop.
