# A restore after the loss of every disk returned to the cluster file's scorers

**Found by** an independent tester (a model), from the manual.

**Cause.** Without a witness's record, a restore took stations and settings from the backup, but not the scorers. Publishing needs no edit of the cluster file, so the restored rules met scores that an operator had replaced, without an error.

**Fix.** The restore activates the backup's scorers if they were published, or had replaced the file's. Scoring fails until the workers have them, and `scorers publish` or `scorers activate` ends that.
It also restores the version up to which a recall spans a change of scorers.

Always taking the backup's was rejected: a file that the backup does not know may be newer than the backup, or have the documented stand-in for a scorer that only old versions use.
Storing the packages in the backup was rejected, because the catalog does not have them, and each can have 1 GiB.

A tester (a model) of that fix found two faults. An activation in an old witness record counted as the operator's choice, so older scorers stayed; a backup now always replaces an earlier record of its own catalog.
And a file whose scorers the backup had published, but not yet activated, counted as outdated; only a version that has been active does now.

Two more faults remained. The restore silently kept the current scorers if their names differed from the backup's other than at the end, because it shared that check with an operator's activation.
It now activates the backup's whatever their names: the catalog has no active rule version whose scores could change their index.
A refusal was rejected, because it had no way back: a catalog that lacks its versions refuses to remove a scorer.
And the rules' scorers were checked against the names before the restore, which refused a backup with an appended scorer. They are now checked against the names after it, and again at the last page, in case of an activation in between.
An activation between a recovery from older records and the restore cannot be told from those records, so the backup replaces it too.

Another tester (a model) found that a version which is dropped and published again loses the mark of having been active, so a file with retired scorers counted as newer, and a blocked scan cleared.
The file's published version now counts as newer only if the backup shows no activation at all. Otherwise the backup's scorers apply, and queries are refused until the operator supplies or replaces them.

**Tests.** `BackupTest.activatesTheScorersThatReplacedThoseOfTheClusterFile`, its two tests of an appended scorer, and four tests of a restore in `ScorerChangesTest`.
`refusesAMissingScorerAtTheFirstPage` now activates other scorers in the target first, because its backup is otherwise restored.

**Cost.** After such a restore, queries that need a score wait for the operator.
