# Trusted disks without a version accepted no restore (K33, in part)

**Found by** an independent tester (a model) of the operator's tools. Every node was ready, but each restore and change ended in `OUTCOME_UNKNOWN`.

**Cause.** The recovery had no rules to publish above the lost version. Running coordinators kept pinning that version, and a replica serves no request
whose pin is above its active version.

**Fix.** The leader admits a write whose pin is among the skipped numbers, since the next version is above them all. Without any version it answers reads with
`NO_RULE_VERSION`. Queries continue under the last acknowledged version while its holders run. Publishing an empty version was rejected, because it would clear
every parcel, and so was dropping the check, which P3 needs.

**Test.** `TrustedDiskTest.disksWithoutVersionsAcceptARestoreOrAChange`. **Cost.** None.
