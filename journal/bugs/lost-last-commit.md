# A single replica could lose its last commit unnoticed

**Found** by reasoning in [the design of the journal](../decisions/scan-durability.md), and then reproduced in a test.

**Cause.** A small commit is durable only in its journal entry. If that page is damaged and power loss drops the segment's page, the commit looks as if it had been interrupted.
Peers restore it at the next start, but a group of one replica has none.

**Fix.** A node that is the only replica of a group writes each entry twice, in separate pages and with one sync. The reader is unchanged, because replaying an entry twice has no effect.
If both copies are lost, or the entry on W replicas, [the reports on the catalog replicas](rolled-back-disks.md) reveal it, also after a restart of the whole site, and reads are refused. Syncing the segment too would have doubled the syncs.

**Tests.** `DiskFaultTest.keepsTheOnlyReplicasLastCommitWhenItsJournalPageAndItsUnsyncedPageAreLost` and `LostDisksTest.refusesReadsAfterEveryReplicaLostBothCopiesOfItsLastCommit`.

**Cost.** Such a node writes twice the journal bytes, and so checkpoints twice as often. The time was not measured.
