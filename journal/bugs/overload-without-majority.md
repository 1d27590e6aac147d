# 429 without a catalog majority

**Found by** an independent check (a model) of recorded requests, in [promise-check.md](../decisions/promise-check.md). The manual then excepted it from P7, which promises 503 or 504.

**Cause.** The HTTP server's shedder and budgets, and the engine's shedder, rate limit and memory budget, all refuse a query before its pin.

**Fix.** Such a refusal waits for the next shared pin round, without the request's body. With a pin it is 429. Without one, the HTTP server answers 503 after half of the deadline,
and the engine 504 after three quarters; both wait at most 1 s. The engine avoids 503, which clients would repeat on other overloaded coordinators.

Rejected: trusting a recent pin or the token lease, which leaves a window after each loss of the majority.

**Cost.** A 429 is later by one pin round and its batch delay. An overload that delays pins for that long shows as 503 or 504. For a large body that is refused before it has arrived,
see [refusal-after-deadline.md](refusal-after-deadline.md).

**Tests.** `AdmissionTest.reportsFullMemoryOnlyWithACatalogMajority` and `ActiveRequestTest.reportsNoOverloadWithoutACatalogMajority`.
