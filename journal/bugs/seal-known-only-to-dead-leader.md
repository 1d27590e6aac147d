# Only a dead leader knew that a seal was committed (K133)

**Found by** an independent tester (a model). Both followers crashed around a seal, the leader died, and the majority that returned never served.

**Cause.** The leader had moved the witnesses to the next generation. They refused the old log, so it could not commit the seal that it stored.

**Fix.** A refusing witness names its generation, and a stored seal with that id counts as committed. Without such a seal the reply starts nothing, because the generation may be that of an unfinished recovery.

**Tests.** `SealProgressTest.witnessesTellThatAStoredSealIsCommittedAfterTheLeaderHasDied`, and `models/seal-progress.pml`. **Cost.** One field, which needs one witness of 0.6.0.
