# A ready coordinator could not verify tokens

**Found by** `DisasterRecoveryIT` on a loaded machine. Directly after every node was ready, a revoked token got 503 instead of 401.

**Cause.** A coordinator was ready as soon as a pin round returned. Its token lease counts from the round's start, so a round that had waited over 1.2 s for the catalog
gave a lease that had already ended. The next round came up to 500 ms later. The failing run's logs fit this: the coordinator waited 1.3 s.

**Fix.** Such a round is followed by another at once, and a starting coordinator is ready only after that one.
A running one is ready a round trip earlier, because `PinTest` requires readiness as soon as queries can pin again.

**Test.** `TokenRevocationTest.coordinatorThatIsReadyAfterALongOutageCanVerifyTokens`.
