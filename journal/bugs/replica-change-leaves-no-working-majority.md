# A seal counted replicas that could not work (K136)

**Found by** an independent tester (a model). A removal beside a full disk, or the addition of a replica behind a closed port, was accepted and stopped every query.

**Cause.** The check counted any heartbeat, which shows only that its sender can connect.

**Fix.** `ReplicaMonitor` follows each heartbeat with a check at the sender's address. A replica counts if it has answered within 2 s with the listed address, a log that has not failed, and space for the history plus 8 MiB.

**Tests.** `SealTest.refusesASealWhoseMajorityNeedsAReplicaThat…`, two of them.

**Cost.** Two small messages a second for each ordered pair of replicas, and up to ten for one that is not ready. A replica of 0.5.0 still counts by its heartbeats.
