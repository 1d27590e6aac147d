# A duplicated request failed the row invariant

**Found by** the simulator's random faults: seed 9105344 ended with "the query's tasks have row_key=… twice". Seed 9107895 had the same cause.

**Cause.** The check was wrong, and no result was. The simulated network duplicated a screen's request. The client cancelled the first copy, whose row stayed in a pipeline
that it shared with other screens. The second copy arrived 15 ms after the first, and joined that pipeline as a new screen with a row of its own.
The check identified a screen by its connection and request id, so it took the two for one. Each screen aggregates only its own rows. Real nodes do not run this check.

**Fix.** The check compares the whole `ClientRequest`, which includes its arrival time. It still fails if one screen has a row twice.

**Cost.** None.

**Test.** `RowLedgerTest.detectsEqualRunningRowsUnlessTheyBelongToDifferentScreens`, and that seed in `RandomFaultRunTest`.
