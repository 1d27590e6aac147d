# A restarted witness trusted a record whose fsync had failed

**Found by** an independent tester (a model), as a lead, and confirmed by reading. It was not shown on real processes, because it needs a power loss.

**Cause.** A running witness repeats a failed write. A restarted one read the record from the page cache, synced the files, and only logged a failure. Linux marks pages clean after a failed fsync, so that sync could also succeed without writing.
The witness then acknowledged a position that a power loss would take back.

**Fix.** A start writes both files again. If that fails, the witness answers nothing until a write has succeeded.

**Tests.** `WitnessTest.grantsNothingFromARecordThatItCannotSync` and `writesBothFilesAgainToSyncThem`.

**Cost.** A witness that restarts on a disk that it cannot write no longer answers reads of its record either.
