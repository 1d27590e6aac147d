# Reads that had ended blocked rule changes and other reads (K42)

**Found by** an independent tester (a model) of the limits. After 250 recalls had timed out, no change was acknowledged for over 30 s. One abandoned rule search left a coordinator's rule reads unanswered.

**Cause.** A replica put every read on the executor that also evaluates writes, and never dropped one. The search ran to its end on a virtual thread that never yields.

**Fix.** Reads wait in their own queue, small ones first, and reach the executor one at a time. One that its coordinator has not polled for 500 ms is dropped, and a coordinator stops polling when the query ends. Reads and writes have separate limits, on
coordinators too. A full replica causes `OVERLOADED`, and a slow one `DEADLINE_EXCEEDED`, where both were `CATALOG_UNAVAILABLE`. A search runs on a platform thread, and stops at a disconnect or after 60 s.

A second executor for reads was rejected, because both would need their own table of the rules. So was a cancellation message, which can be lost.

**Limits.** Each step of a change can still wait for one running read.

**Tests.** `RequestForwardingTest.burstOfReadsDelaysNoChangeAndEndsWithItsCallers`, `reportsOverloadWhenTheRunningReplicasHaveNoCapacityForARead`, and `HttpServerTest.stopsASearchWhoseCallerHasDisconnected`.

**Cost.** A search of over 60 s now fails. A node can hold 64 MiB of proposals in addition to 64 MiB of changes.
