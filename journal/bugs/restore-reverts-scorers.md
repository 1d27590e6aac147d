# A restore after the loss of every disk returned to the cluster file's scorers

**Found by** an independent tester (a model), from the manual.

**Cause.** Without a witness's record, a restore took stations and settings from the backup, but not the scorers. Publishing needs no edit of the cluster file, so the restored rules met scores that an operator had replaced, without an error.

**Fix.** The restore activates the backup's scorers if they were published, or had replaced the file's. Scoring fails until the workers have them, and `scorers publish` or `scorers activate` ends that.
It also restores the version up to which a recall spans a change of scorers.

Always taking the backup's was rejected: a file that the backup does not know may be newer than the backup, or have the documented stand-in for a scorer that only old versions use.
Storing the packages in the backup was rejected, because the catalog does not have them, and each can have 1 GiB.

A tester (a model) of that fix found two faults. An activation in an old witness record counted as the operator's choice, so older scorers stayed; a backup now always replaces an earlier record of its own catalog.
And a file whose scorers the backup had published, but not yet activated, counted as outdated; only a version that has been active does now.

**Tests.** `BackupTest.activatesTheScorersThatReplacedThoseOfTheClusterFile`, and two tests of a restore in `ScorerChangesTest`.

**Cost.** After such a restore, queries that need a score wait for the operator.
