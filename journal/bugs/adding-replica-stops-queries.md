# Adding a replica stopped queries until it had the history (K134)

**Found by** an independent tester (a model). With one of three replicas down, no query was answered for 1.0 to 1.5 s.

**Cause.** Pins needed three of four replicas at once, and the new one answered only after an election, a snapshot and a survey.

**Fix.** The new replica answers from the seal's position if its process is older than the seal. See [the decision](../decisions/seal-progress.md).

**Tests.** `SealTest.addedReplicaAnswersPinsBeforeItHasTheLog` and `addedReplicaAnswersNoPin…IfItHasRestartedSinceTheSeal`, and `models/pin-seal.pml`.

**Cost.** Half of a generation's id names a process. A replica that restarts during its addition, or runs 0.5.0, still catches up first.
