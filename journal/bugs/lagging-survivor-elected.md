# Empty replicas elected the older of two survivors

**Found by** a developer (a model) of the catalog, from a tester's lead. Of five real replicas, three were replaced under the override. The survivor that lacked an acknowledged ban opened its log first, and was
elected. The current one then stopped, and asked for its disk to be emptied.

**Cause.** The override accepted any log, and empty replicas vote for any.

**Fix.** Under the override, a candidate's log must cover that of every peer that has answered. If it needs empty replicas for its majority and a witness knows a later entry, or most witnesses are silent, it waits for every peer.
A first version of the fix gave up on the witnesses after 5 s. On real processes it still lost the ban, because a replica whose peers had new addresses never asked them, and they can still be warming up. A timeout for the peers was rejected, because [a survivor can be later still](slow-survivor-superseded.md).

**Limits.** A majority of trusted old logs is elected without the others, which is the override's purpose.

**Tests.** In `RejoinGuardTest`: `overrideElectsNoLogThatIsBehindAPeers` and `overrideLetsEmptyReplicasElectAnOldLogOnlyAfterEveryPeerHasAnswered`. Also `RatisLogIT.overrideWaitsForTheCurrentSurvivorWhileTheWitnessesAreDown`.

**Cost.** A recovery from a minority of disks that are old, or while most other nodes are down, needs every replica, on an empty disk if necessary.
