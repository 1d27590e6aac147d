# Mistakes with several tasks of one part

**Found by** an independent tester (a model), by reading, before the release. None was shown on real processes. Each is shown by a test with scripted coordinators.

| How it showed | Cause | Fix | Test in `SweepRootTest` |
| --- | --- | --- | --- |
| A raced part without replicas stayed where it was until the deadline, once its copy had failed | The root heeded only the last task | It heeds the newest task that runs | `movesARacedPartThatLacksReplicasAfterItsCopyHasFailed` |
| The same, for a rule version that the workers had dropped | The same | It heeds every running task | `rebasesARacedPartThatLacksItsRuleVersion` |
| A part with a request of over 128 KiB lost its work at a rebase, or at its return to the home | The cancellation of the old task overtook the new request, which is parsed in the background | That cancellation waits until a reply has listed the new task | `cancelsARebasedPartOnlyOnceItsLargeRequestHasArrived` |
| A task that finished just after the winner kept its rows until the deadline, for up to 60 s | Only running tasks and the winner were cancelled | It is cancelled at its result | `releasesARacedPartThatFinishesSecond` |
| A home that was cut off from the root alone lost its task to a copy that was behind | Its silence counted as a pause | A probe's reply has the progress of each long part, and the root cancels no task that reports more than the other | `keepsAHomeThatReportsMoreProgressThanItsCopyAfterASilence` |

Progress only forbids a cancellation. It cannot decide one, because a copy's last report can be a third of its run time old, and a coordinator of 0.5.0 sends none.

**Cost.** `ProbeReply` has a new field. Where run time and progress disagree, both tasks run until one finishes. A large part that is rebased can send its result twice.
