# A repeated recovery undid the changes of members since the first one

**Found by** an independent tester (a model) of the catalog. An added station was no member any more, so all sweeps failed, and a replaced worker was back at its dead address.

**Cause.** After a conflict, the recovery took the late node's whole topology, and merged only [tokens](repeated-recovery-drops-tokens.md).

**Fix.** While a node that a recovery missed may return, the topology lists the members and scorers that change. `TopologyMerger` applies those changes, and the added groups, to the late node's topology. The survey
does not wait for a node that was removed meanwhile.

| Option | Outcome |
| --- | --- |
| Keep the recovered topology, and merge only revocations | Rejected. It drops the late node's stations instead |
| Let the recovered topology win wherever the two differ | Rejected. It undoes a replacement that only the late node knows |
| Read the changes from the log's recent requests | Rejected. A recovery on empty disks has no log |

**Limit.** If each history added a different station, both groups have the same id. The later station is placed again, and the nodes with its scans refuse sweeps until those expire or their loss is accepted.
`CatalogRecoveryTest.repeatedRecoveryKeepsTheGroupIdOfEachHistorysAddedStation` is the expected failure. It shows the changed id, and runs no sweep.

**Test.** `CatalogRecoveryTest.repeatedRecoveryKeepsTheMembersAndScorersThatChangedMeanwhile`.

**Cost.** After such a recovery, the topology grows by the id of each changed member.
