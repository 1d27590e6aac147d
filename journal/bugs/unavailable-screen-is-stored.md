# A screen got 503 with its scans stored

**Found by** an independent tester (a model), whose record had 2,600 stored scans of requests that only got 429 or 503.

**How it showed.** With the catalog paused for 2.5 s under 1,000 screens a second, 2,393 screens got 503, and a sweep listed 2,402 of their scans.

**Cause.** Under the token lease, a screen's write leaves before its pin. A pin that then timed out gave `CATALOG_UNAVAILABLE`. Only failures of the pipeline and of the token were checked
against the write. The client passed on a 503 after an attempt with an unknown outcome, too.

**Fix.** Every failure of a screen passes one check on the coordinator. Once the write has started, a rejection becomes 504. The client uses the same definition of a rejection, which now includes 503.
Holding each write until its pin was rejected, because it would put a round trip before the disk for every parcel.

**Tests.** `RejectedWriteIT.storesNoScanOfAScreenThatGets503` on real processes, `ScreenTest.refusesWithoutACatalogMajorityOnlyIfItStoredNothing` and `RejectedScreenTest.reportsNoRejectionAfterAFailover`. `JoinAheadTest` expected the 503 after a write, and
now expects 504. `refusesUntilARuleVersionExists` keeps its assertion, but ends the lease of its warm-up. The checker's P7 now accepts both codes of 504, as the promise does.

**Cost.** For the first 1.2 s without a catalog majority, screens get `OUTCOME_UNKNOWN` instead of `CATALOG_UNAVAILABLE`.
