# A repeated recall or large screen runs twice (K49)

**Found by** an independent tester (a model) of the engine: under one `Idempotency-Key`, a recall and its repeat cost 2.2 executions, and a screen of 4,000 scans 2.1. Both answers were right.

**Cause.** A repeat must cover the scans that were confirmed after the first copy began, and a recall cannot restart its reads as a sweep does. A screen of over 16 scans is not forwarded,
so its copies never meet on one coordinator.

**Open.** Either would be a new mechanism. The manual now says which queries attach, and to cancel the first copy of the others.
`LongSweepTest.repeatUnderTheSameQueryIdSharesTheWork` passes for a sweep, and is an expected failure for both.
