# A record omitted the lowest score

**Found by** an independent tester (a model): a scorer returned `(int) Math.log(0)`. The result had that score, and the record did not.

**Cause.** A record stores `Integer.MIN_VALUE` for a scorer that did not run.

**Fix.** A record also lists the scores that really have that value. 0.5.0 ignores the list, so it needs no gate. Earlier records stay ambiguous.

**Test.** `DecisionLogTest.recordTellsTheLowestScoreFromAnAbsentOne`.

**Cost.** 3 bytes in such a record.
