# A forced recovery from disks that preceded `finalize-upgrade` purged confirmed scans

**Found by** an independent tester (a model), on real processes. The catalog returned to a copy from before the upgrade, with a shorter retention, and intact intake nodes purged all their scans.

**Cause.** Only from cluster version 7 does a forced recovery mark its retention as unconfirmed, and the recovered topology had version 6 again. Replicas of 0.5.0 may still store that topology, so it cannot have the mark.

**Fix.** A disk records the time of the last forced recovery beside its retention. At cluster version 6, a node keeps its longer retention if that time has changed. The finalization then sets the mark, and the catalog adopts that retention.

**Tests.** `RetentionBoundTest.keepsTheRecordedRetentionAfterARecoveryToClusterVersion6` and `FinalizeUpgradeTest.asksTheIntakeNodesForTheirRetentionOnlyAfterAForcedRecovery`.

**Cost.** Until the finalization, such a node keeps more scans than the catalog's setting says, and sweeps of the older ones are refused.
