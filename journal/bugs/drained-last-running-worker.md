# A drain could stop all queries

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With one rule worker drained and the other killed, in either order, every screen and sweep got 504, although the drained worker ran.

**Cause.** [The catalog's check](last-join-worker-drained.md) counts members, and cannot know which of them run. Coordinators gave a drained worker no rows under any condition. The same held when only a drained worker had
the active scorers.

**Fix.** A coordinator uses drained workers while no other join worker answers, or no other worker can score. The leader then waits for their indexes before it activates a version. A drained node also counts for a gateway's
readiness. A refusal of the drain was rejected, because the other workers can fail after it. Drained coordinators and replicas were already a last resort.

**Tests.** `DrainedWorkerTest` and `TopologyChangeTest.activationWaitsForADrainedWorkerWhileNoOtherAnswers`.

**Cost.** A drained worker can get rows during such an outage.
