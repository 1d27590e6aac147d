# A client with only large screens could not leave a paused coordinator

**Found by** an independent tester (a model). It is a regression from 0.5.0: 108 of 150 concurrent screens of over 16 scans timed out after one attempt.

**Cause.** A new client [hedges sparingly](../decisions/hedge-admission.md) until a screen is answered. That was read from the count of latency samples, which only small screens provide.

**Fix.** The answer to a screen of any size ends the start-up budget.

**Test.** `FailoverTest.clientWithOnlyLargeScreensLeavesAPausedCoordinatorWithAllOfThem`.
