# A replica opened files that it could not apply (K29)

**Found by** an independent tester (a model) of the catalog. After one flipped bit, or a disk that filled during a snapshot, a replica spun without applying anything. Once elected, it
blocked the catalog.

**Cause.** Nothing checked that the log continues the snapshot. Ratis deletes a segment whose first entry is corrupt, and one empty digest file hides every snapshot from it.

**Fix.** Before Ratis opens the directory, `SnapshotDirectory` checks the newest snapshot's records, rebuilds its digest and deletes the other files. `SegmentFiles` refuses a log with a
hole, and keeps its segments. Such a replica neither votes nor stands, and its status names the file.

**Rejected.** Letting only caught-up replicas stand deadlocks a restart of all. Emptying the directory automatically could destroy the last copy.

**Tests.** In `FileRecoveryIT`: `refusesALogWithACorruptFirstEntryAndKeepsItsFiles`, `refusesALogWhoseSnapshotIsMissing` and `repairsAFileThatAFullDiskLeftEmpty`.

**Cost.** A start reads the log once more and the snapshot twice more.
