# A decision search in Java could succeed after its timeout

**Found by** an independent reviewer (a model), by reading. It was not seen on real processes, where a search keeps a quarter of its timeout for the answer.

**Cause.** `findDecisions` decodes on the common pool after the call's own deadline check. `getRules` had a [second check](../decisions/client-deadline.md) for that reason, and this method lacked it.

**Fix.** The same check after decoding. The error is still as late as the common pool is busy.

**Test.** `DeadlineTest.withholdsDecisionsThatAreDecodedAfterTheDeadline`.
