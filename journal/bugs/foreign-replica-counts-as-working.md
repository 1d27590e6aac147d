# A replica on another cluster's disk counted as working

**Found by** an independent tester (a model). With one of three replicas down, `node add` accepted a fourth that ran on a trial cluster's disk. It never joined, and all queries stopped.

**Cause.** `ReplicaMonitor` checked only the address and the free space, and `GenerationSwitch` follows no other catalog.

**Fix.** The leader does not count a replica that probes with another generation of the same or a higher number. A replica with a lower number gets the leader's announcement, and reports no writable bytes while it refuses that. No message or field was added.

**Test.** `SealTest.refusesASealWhoseMajorityNeedsAReplicaWithAnotherClustersLog`, in the first generation and a later one.

**Limit.** In the moment after its start, until it has applied its log and got an announcement, such a replica still counts.
