# A write that was refused for its times was stored

**Found by** an independent tester (a model). It is a regression of [asking a second coordinator](one-clock-refuses-stores.md).

**How it showed.** A gateway answered `/v1/scans` with 400 `OUTSIDE_RETENTION`, which promises that nothing has changed. The second coordinator was paused, and stored the scans when it resumed.

**Cause.** `StoreCall` noted at each refusal whether every attempt so far was refused. It then sent another attempt, and later ended by that stale note.

**Fix.** It compares the counts when it ends. With an unanswered attempt, the outcome is `OUTCOME_UNKNOWN`.

**Test.** `ResendRefusalTest.storeDoesNotWaitForTheRefusalOfAPausedCoordinator`, which had asserted the wrong code.
