# A current disk is called old if the old disks restarted before the report

**Found by** an independent tester (a model) of the catalog. After [a current disk was put back](current-disk-put-back.md), the catalog answered 503. The override recovered the ban.

**Cause.** The leader retracts the witnesses' positions only back to the start of its process. That log end already has the term of the old disks' first run, which the current disk lacks.

**Open.** Retracting to the last change of the state was rejected: another copy of the old disks, longer only by markers, would pass the witnesses.
A safe fix must store the log end of the first unverified start.

**Test.** The expected failure `OldDisksIT.knownIssueCurrentDiskIsCalledOldIfTheOldDisksRestartedBeforeTheReport`.
