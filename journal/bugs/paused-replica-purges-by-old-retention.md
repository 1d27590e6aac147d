# A replica that missed an increase purged confirmed scans (K77)

**Found by** an independent tester (a model).

**How it showed.** One replica was paused during an increase. It purged 100 scans when it resumed, and restarts or a decommission spread the loss.

**Cause.** A node purged by the last retention that it had heard of. The catalog's margin of 60 s then declared those scans expired.

**Fix.** A node notes the time, pins the topology, and purges what had expired at that time by the pinned retention. The margin is gone from cluster version 7. A full disk purges without the pin after 10 s, and such a watermark counts as premature.

**Tests.** `RetentionBoundTest.purgesNothingWhileReplicasMissAnIncrease` and `fullDiskPurgesWithoutTheCatalog…`, and the testers' scripts.

**Cost.** One pin for each purge, at most one a second on each node. A node without a catalog majority purges only once its disk is full. If W full disks all miss an increase, they still purge by the old retention, and reads are refused.
