# A cancelled rule change was published (K15)

**Found by** an independent tester (a model) of the clients. `changeRules` was cancelled while the client was connecting, and the change took effect afterwards.

**Cause.** The caller's future was derived with `thenApply`, which passes no cancellation to its source. Four reads had the same mistake. A cancelled call could also start before the task that finishes it ran.

**Fix.** Every derived future cancels its call, and a call checks its future before each attempt.

**Test.** `RequestTest.neverSendsARuleChangeThatWasCancelledFirst`.
