# Recall jobs stayed at 2% or 99%, or failed (K127)

**Found by** an independent tester (a model).

**How it showed.** Under steady load, a job followed the new scans until they expired. After an import of 400,000 names, it read 1.7% in 180 s. Replacing 4 MiB of other rules 17 times failed it with `LIMIT_EXCEEDED`.

**Cause.** The last slice of a window without `to` gained every new scan. A step's size was scaled by its whole time, which included the fixed load of the delta. The delta from the job's version to that of its joins had every intermediate form.

**Fix.** Three changes:

- A job reads the slice that ends its window first. Once that is read, every other slice is closed. A bound from a clock was rejected: a confirmed scan can be 15 minutes ahead, so it would either omit scans or read 15 minutes of new ones.
- A step reports the time of its loads. The next step is sized by the rest, and lasts at least twice that time.
- After the finalization, the delta to the joins' version has only the forms of its two ends. A step without candidates loads none.

Each step still loads the delta. Keeping it between steps would save at most a third of such a job's time, and needs a reservation that no query owns. A job still fails if the rules that differ between its version and the active one exceed 64 MiB.

**Test.** `RecallJobTest.endsAlthoughNewScansArriveFasterThanItReads`; `GroupStepsTest`; `VersionDeltaTest.deltaOfTheEndVersionsDoesNotGrowWithRepeatedChanges`.
