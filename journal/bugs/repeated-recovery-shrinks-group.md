# A repeated recovery shrank a replica group

**Found by** an independent tester (a model) of the catalog, who saw the first two rows. The other two were its leads, which a developer (a model) reproduced on the virtual clock.

| It showed as | Cause | Fix in `TopologyMerger` |
| --- | --- | --- |
| A group that had grown since the first recovery lost its new replica, and refused sweeps | The merge only added groups | It takes the larger of the two |
| A worker was no member any more | The first recovery had taken it from the cluster file, and only requests counted as changes | That recovery notes such members |
| No worker was in service | Each history had drained or removed another | If no worker or no coordinator is left, those of the recovered catalog stay |
| The removal of a scorer was undone, with the digest that it had activated | The longer list of scorers always won | It wins only if a version in the log uses the scorer |

**Tests.** In `CatalogRecoveryTest`: `repeatedRecoveryKeepsAGroupThatGrewMeanwhile`, `…AWorkerThatTheClusterFileAdded`, `…AWorkerInService`, `…ACoordinator` and `…TheRemovalOfAScorerThatNoRuleUses`.

**Cost.** If rules started to use the removed scorer between the two recoveries, their backup is refused until that scorer is activated again.
