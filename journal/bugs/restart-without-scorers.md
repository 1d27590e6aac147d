# `cluster restart` continued through workers that could not score (K28)

**Found by** an independent tester (a model) of the operator's tools. A scorer loaded a native library, which a JVM binds to one class
loader, so restarted workers could not load the active version beside the new one. The command restarted all of them and exited with 0.

**Cause.** It only waited for readiness, and a worker that cannot score is ready. Its health was no help either: `draining` hides `not_scoring`.

**Fix.** The status has `cannot_score`. After each batch and its pause, the command fails if a worker of the batch shows it in five
successive polls. The planner also keeps the last worker that can score. Making such a worker unready was rejected, because an intake node must go on serving reads.

**Test.** `RestartPlannerTest.keepsTheLastWorkerThatCanScore`, and the rollout in `ScorersIT`.

**Cost.** One more status request for each batch.
