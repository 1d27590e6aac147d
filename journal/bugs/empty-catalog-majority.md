# Recoveries from a majority of lost catalog disks (K33)

**Found by** an independent tester (a model) of the operator's tools, by following the recovery table.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Two empty replicas never elected the current third | Ratis ignores a vote that names an empty log | The vote counts once a majority of witnesses has seen nothing after the candidate's log, or under the override |
| Two empty replicas served the log of a third that lacked a change. A test showed it in 6 of 14 runs with the leader as that third, and in none of 14 after the fix | They followed a deposed leader that had not stepped down yet, and a unanimous commit asks no witness | With a majority of empty logs the floor is one term higher, which forces an election. `RejoinGuardTest` covers it |
| Two trusted empty replicas elected each other | The override accepted any log | An empty log stands only if no peer reports entries, after all have answered. A [timeout of 5 s](slow-survivor-superseded.md) was removed later |
| The override could not use new addresses | Replicas accept only the catalog's addresses, and changing those needs a majority | Under the override the cluster file's replica addresses apply, and the recovery commits them |
| A replica with a longer log than the trusted ones reported ready, and never followed | Readiness compared only indexes, and Ratis never truncates a committed entry | It compares terms too. A replica whose applied entry the leader contradicts stops, and says so |

**Rejected.** Counting every empty replica's vote. A survivor that had missed the last change would win unanimously, so no witness would be asked, and the change would be lost silently.
Emptying a contradicted replica automatically: it may hold the only copy of the changes that the override lost.

**Tests.** In `RatisLogIT`: `majorityOfEmptyDisksRecoversFromTheCurrentOne`, `majorityOfEmptyDisksDoesNotElectARunningReplicaThatLacksAChange`, `overrideWithAnEmptyDiskKeepsTheOtherLog` and
`overrideMovesAMajorityToNewAddressesAndKeepsTheSurvivingLog`. Also `RaftRulesIT.replicaStopsWhenTheLeaderContradictsAnAppliedEntry`. `models/check` passes unchanged; it has at most a minority of bad disks.

**Cost.** Under the override, every replica needs the current cluster file.
