# Each change of the replicas left a copy of the history on every disk

**Found by** an independent tester (a model), by reading.

**Cause.** Only the latest generation's log is ever opened, but nothing deleted the others. The manual left that to the operator.

**Fix.** Once a replica has caught up in a generation, it deletes the logs from which only seals lead to it. It and most others then have the seed, which holds their whole history. Each start does the same, so copies of earlier releases go too.
The last log before a recovery stays, because a forced recovery can discard changes of which it has the only copy.

**Tests.** `GenerationDirectoriesTest.deletesOnlyTheLogsSinceTheLastRecovery`, and a further assertion in `RatisLogIT.shrinksToOneReplicaAndGrowsAgainWithConsecutiveVersions`.

**Cost.** None.
