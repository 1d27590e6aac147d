# An upgrade on a full disk stopped the reads and the purge of a node in many groups

**Found by** arithmetic on the cost of [the durable evidence of a rollback](restart-ends-rollback-refusal.md), before any release had it.

**How it showed.** In a unit test, a node in ten groups started on a full disk with a state of 0.2.0's size, and refused reads.

**Cause.** The larger state needed a further page. A start must save the state before it recovers, and a purge before it deletes a segment, so the node could not free space by itself either.

**Fix.** If a write of the state fails, it is repeated with gzip, provided that this saves a page. Most of the state is padding and repeated incarnations. Omitting the new fields would have lost the evidence of a rollback.

**Test.** `FormatCompatibilityTest.answersReadsAndPurgesAfterAnUpgradeOnAFullDiskWithManyGroups`. On real processes, three nodes in eight groups were upgraded from 0.2.0 on full disks, and compressed their state. One run showed the purge, and another a complete sweep.

**Cost.** While the plain state does not fit, each save has a failed write and a compression for each copy. 0.2.0 cannot read a compressed copy.
