# Old disks that reached the epoch of an added station lost it

**Found by** a developer (a model), from a limit in the journal. On real processes every replica stayed ready without the station. Sweeps were refused, also after the override.

**Cause.** A witness replaced its topology with any of a higher epoch.

**Fix.** No change removes an intake node, so a witness refuses a topology of its own lineage that lacks one. The replicas stop and mark their logs, and the override merges both topologies.

**Test.** `TrustedDiskTest.addedStationSurvivesOldDisksThatHaveReachedItsEpoch`.

**Cost.** Each node compares the members of each new topology with its record.
