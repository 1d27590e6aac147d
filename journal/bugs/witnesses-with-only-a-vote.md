# A test erased two catalog disks before the witnesses had an entry

**Found by** CI. `RatisLogIT.majorityOfEmptyDisksRecoversFromTheCurrentOne` timed out once without a leader. Its steps failed in 3 of 918 runs, with 14 JVMs on 4 cores.

**Cause.** In each failure, all three witnesses held the term 1 and no entry. Only a vote creates such a position. Probably the loser of the first election sent its request once it knew the catalog's id.
`TestCatalog.waitUntilWitnessed` accepted any position, so the test stopped the leader before its first refresh. A witness without an entry confirms no log, because it may have lost its disk.

**Fix.** The test was wrong, and now waits for an entry. Its faults, timeout and assertions are unchanged. None of 3,280 runs under the same load timed out.
In one further run, a stopped replica wrote `raft-meta.backup` while the test deleted its directory. The test now renames that directory.

| Option | Outcome |
| --- | --- |
| Let a witness that has only voted confirm a log | Rejected. A witness on an empty disk votes too, so an old survivor could win |
| Hold commits until the witnesses have an entry | Not tried. It changes the commit rule for a safe refusal just after a cluster's first start |

**Limits.** If most catalog disks are lost before the leader's first refresh, the survivor needs the override, as the replicas report.

**Test.** `RatisLogIT.majorityOfEmptyDisksNeedsTheOverrideIfTheWitnessesHaveOnlyVoted` creates that state, and shows the refusal and the recovery.

**Review** by a model that did not write the change: accepted, as strict. The wait was meant to establish that the witnesses can confirm a log, and `CatalogWitness.applyRequest` uses the same condition as the new wait.
The excluded state has a majority of empty disks, for which the docs promise no availability, and it now has a test of its own. To the replica, a renamed directory is a deleted one. The review did not repeat the runs under load.
