# Full intake disks blocked bans and revocations

**Found by** a developer (a model), from a lead, on real processes. Four of the six nodes outside the catalog had full disks. `token revoke` ended in `OUTCOME_UNKNOWN`, and so did a ban once one replica was down.

**Cause.** A witness wrote each record to a new file. On a full disk it stopped answering, so no majority of witnesses was left.

**Fix.** The file reserves 64 KiB more than its record, and is overwritten in place. A copy is written first, so one of the two is intact after a power loss.

| Option | Outcome |
| --- | --- |
| Answer from memory | Rejected. A vote that a restart forgets permits two leaders in a term |
| Alternate between two files | Rejected. Damage to the newer one would silently undo a vote |
| Delete a reserve file before the write | Rejected. The scan store would take the space |

A tester (a model) of this fix saw two gaps by reading. A start now uses the copy if the file is missing (`opensTheCopyOfAMissingFile`). It also syncs both, because the last process may have ended before its sync. No test shows that sync.

**Limits.** A copy-on-write file system may refuse the overwrite too. So does a disk that is already full at the first start of 0.3.0. Such a node counts as down.
An independent tester (a model) showed the latter. Overwriting its only file was rejected, because a power loss could then erase the votes of most witnesses at once.
`writesAFileOfFormat1WithoutFurtherSpace` is the expected failure.

**Tests.** In `WitnessTest`: `writesALongerRecordIntoTheSpaceThatItHas` and `readsRecordsThatGrowAndShrinkDespiteOneTornFile`.

**Cost.** A second copy, and 128 KiB, on each node outside the catalog. A write still takes two syncs.

**A second look (N28)** built nothing. Two slots in the unused part of the old file's last block would need no space. The test's record of 253 bytes would fit, but a record has every member, so that of a fleet exceeds a block.
Release 0.5.0 could not read that format after a rollback either. On a copy-on-write file system, deleting the copy frees space, but the scan store competes for it, and the node would be left with one file.
