# Old disks on every replica served before the witnesses started

**Found by** an independent tester (a model), by reading. On real processes, three replicas on old disks started 9 s before the other nodes. Every node became ready, and version 1 was served although
version 2 had been acknowledged and recorded by all of them.

**Cause.** Replicas that had all answered each other waited 5 s for the witnesses, counted from their own start, and never looked at a later answer. Other nodes can take longer than that to warm up.

**Fix.** The 5 s now start at a coordinator's first pin. Before it, no query waits, and the coordinator is itself a witness of the versions that it has served. In addition, each reply of a witness names its
newest active version. If the leader lacks that version or epoch, it commits an empty entry to prove that it is not merely behind, and then stops every replica.

| Option | Outcome |
| --- | --- |
| Never start without most witnesses | Rejected. A restart of all replicas on current disks would be an outage while most workers are down |
| Start the 5 s at any witness's answer | Rejected. One worker on an empty disk would suffice |
| Compare log positions later | Rejected. Old disks use the lost terms again |
| Recover automatically, as under the override | Rejected. The older rules would be served under a new number, with nobody's consent |

**Limits.** This is beyond the assumption of P2. If the first coordinator missed the change too, the older version is served until a node that recorded it starts. Every running node is then as after a plain restart, which must serve, so no fix is possible.
`TrustedDiskTest.oldDisksServeNoOlderVersionWhileEveryWitnessOfTheNewerIsDown` is the expected failure. A lost new token or change of workers is not noticed if the catalog has by then reached its epoch.
`lateNodeStopsOldDisksThatReusedTheEpochOfAWorkerOrToken` is the expected failure for that.

**Tests.** `RatisLogIT.oldDisksWaitForLateWitnessesWhileNoCoordinatorRuns`. In `UnrecordedChangeTest`: `lateNodeWithAChangeThatEveryDiskLacksStopsEveryReplica`, and `leaderThatIsOnlyBehindKeepsServing` against false alarms.

**Cost.** After all replicas restart, they are not ready until most other nodes or a coordinator run. Two fields in the wire protocol.
