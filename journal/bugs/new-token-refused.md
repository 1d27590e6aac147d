# A new token's first screen got 401 (K17)

**Found by** two independent testers (models), of the engine and of recorded histories. The first screen of a new token on each idle event loop was refused as revoked.

**Cause.** A screen starts early on the engine's last pin while the token lease is valid. Idle refreshes renew the lease but not that pin, so the token was checked against a pin of any age.

**Fix.** A screen whose token the last pin lacks waits for its own pin, which alone may refuse it. That costs one pin round of latency, once for each token and loop.
`StoreExecution` uses the last pin only for stations, and already waits if one is unknown.

**Test.** `ScreenTest.answersTheFirstScreenOfATokenThatIsNewerThanTheLastPin`.
