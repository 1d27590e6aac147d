# Old disks that reached the epoch of a lost revocation were never reported

**Found by** an independent tester (a model) of the catalog. All replicas served from disks without a revocation, and one drain gave them its epoch. After the nodes that knew of it returned, every node was ready, and the revoked token got 200.

**Cause.** [The leader's check](unverified-restart.md) of a late node compared epochs only by their number.

**Fix.** A witness's reply lists its revocations unless they equal the asking replica's. If the leader grants such a token, the replicas stop as for any other lost change.

Comparing only the newest revocation missed an earlier one, as a second tester (a model) saw by reading: `TrustedDiskTest.lateNodeStopsOldDisksThatRepeatedOnlyItsNewestRevocation`.

**Rejected.** Revoking the token again without a report. The disks are old, so they may lack other changes too.

**Test.** `UnrecordedChangeTest.lateNodeWithARevocationStopsOldDisksThatHaveReachedItsEpoch`.

**Cost.** Up to 9 bytes in each request to a witness. A witness that lags behind a revocation replies with its whole list, of at most 8 KB.
