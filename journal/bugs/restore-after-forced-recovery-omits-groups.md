# A restore after a forced recovery omitted the backup's groups (K141)

**Found by** an independent tester (a model).

**How it showed.** The recovery ran while the intake nodes were down. After the restore they stayed unready, a closed station was open, and a second restore refused the backup as one of another catalog.

**Cause.** After any forced recovery, the restore kept the current topology.

**Fix.** If the catalog does not descend from the backup, the restore takes its stations, closed stations and lineage. The backup's groups replace those that the catalog has not recorded as started.

**Test.** `ForcedRecoveryRestoreTest`.

**Limit.** A group that is recorded as started keeps its configuration, because new disks may have confirmed scans under it. That includes a group from a witness's record that is older than the backup. Its replicas then still need `accept-loss`.
