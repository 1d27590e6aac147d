# A stored screen got 413 or 429 after a failover

**Found by** reading (a model), then reproduced through a gateway on real processes. In one case the first coordinator stored 1,000 scans and was killed, and the second, with a
smaller heap, answered 413. In the other a screen's response of 20 MB did not fit into the gateway's heap, which answered 413. Sweeps listed the scans both times.

**Cause.** The client hid only `UNAUTHENTICATED` after an earlier attempt, and passed on any other rejection of the last one. The transport's refusal of an oversized response looked like that of a request.

**Fix.** A screen counts its rejected attempts. It reports 401, 409, 413 or 429 only if all were rejected, and otherwise `OUTCOME_UNKNOWN` with that cause. A store treats 413 alike.
The transport marks a failure that replaces a response. Invalid input and a missing role stay final, because every attempt meets them.

Reporting `OUTCOME_UNKNOWN` as soon as a hedge is rejected would turn the 409 of a new, cold cluster into 504. So a rejection waits up to 1 s for the attempts that still run.

**Cost.** In an overload, a screen whose first attempt timed out or was lost gets 504 instead of 429.

**Tests.** `RejectedScreenTest`, and `NettyNetworkTest.failsRequestWhoseMessageExceedsTheWholeBudgetOfEitherProcess`. Both real cases now get 504. The 429 was shown only on the virtual clock.
