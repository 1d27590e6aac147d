# A coordinator's old disk hid lost records (K115)

**Found by** an independent tester (a model). A coordinator died after a verdict, and started on a copy of its disk from an earlier clean stop. The record was gone, and no reader had a gap. The same happened on an empty disk before `catalog restore`.

**Cause.** The only evidence of a run was a marker on that disk. A new disk was a loss only if the first pin had a rule version, and a catalog that awaits its restore has none.

**Fix.** Each run registers a number with the catalog replicas before its first verdict, and a disk with another number is a gap ([design](../decisions/coordinator-run-numbers.md)). A new disk also checks the catalog's lineage, until the first rule version.

**Test.** `GapTest.everyRecordIsFoundOrCoveredAfterRandomRestarts`, `emptyDiskIsAGapUnlessTheCatalogIsNew` and `FileSpoolTest.coversTheRunsAfterABackupOfTheDisk`.

**Later.** The number also had to survive a return of the catalog replicas to old disks, and their unreadable files. Tests: `GapTest.oldDiskIsAGapIfOnlyAJoinWorkerKnowsTheLaterRun`, `recordsVerdictsAndAGapIfTheWitnessesCannotReadTheirFiles` and `LostDisksTest.ignoresTheProgressOfAnotherClusterOnAWitness`.

**Cost.** Two round trips before a coordinator's first verdict, and two messages to each catalog replica every 5 s. A stopped coordinator reports a needless gap if the catalog replicas have lost their disks meanwhile.
