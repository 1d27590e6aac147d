# A repeated recall or large screen runs twice (K49)

**Found by** an independent tester (a model) of the engine: under one `Idempotency-Key`, a recall and its repeat cost 2.2 executions, and a screen of 4,000 scans 2.1. Both answers were right.

**Cause.** A repeat must cover the scans that were confirmed after the first copy began, and a recall cannot restart its reads as a sweep does. A screen of over 16 scans is not forwarded,
so its copies never meet on one coordinator.

**Fix for recalls.** A recall could already read its rows again for a newer rule version, and keep its candidates' scores and verdicts. A repeat now starts such a pass, with the delta that is loaded.

**Cost.** The first copy waits for that pass too. After a repeat at a third of the deadline, both finish if one execution takes under two thirds of it. Two copies that shared the replicas had the same limit, by calculation.
Letting the first pass end before the second starts was rejected: if the first root is paused, the repeat would need two passes.

**Tests.** `LongSweepTest.recallThatReusesAQueryIdCountsAScanThatWasConfirmedAfterTheFirstCall`.

**Open for large screens.** Their copies would have to meet on one coordinator. That was examined, and not built. Forwarding a large screen sends megabytes ahead of the small screens on the connection between two coordinators.
A repeat can also attach only until the first page is sent, and the caller repeats because its coordinator may be paused, so waiting for that one would defeat the repeat.
`LongSweepTest.repeatUnderTheSameQueryIdSharesTheWork` passes for a sweep and a recall, and is an expected failure for a screen.
