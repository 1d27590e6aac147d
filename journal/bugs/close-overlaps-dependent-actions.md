# Closing a client overlaps dependent actions

**Found by** an independent tester (a model). In 15 closes from an application thread, 2,698 dependent actions ran beside others, although futures should complete one at a time. None of 258,000 did before a close.

**Cause.** `ClientEngine.close` failed the calls that had not started on the caller's thread, outside the [lock for application code](late-client-timeouts.md). So did a submission that raced with it.

**Fix.** `close` takes that lock. It already waited for the event loop, and so for a running action. A racing submission fails only its own future, which has no dependent action yet.

**Test.** `StoreTest.closeRunsDependentActionsUnderTheLockThatKeepsThemApart`.
