# A token that had just been revoked got 503

**Found by** an independent tester (a model), 25 times in recorded histories. `ConsoleIT.discardsDataOfRevokedToken` then failed once on a 503 before its 401; that response's message was not recorded.

**Cause.** A coordinator can adopt the topology that drops a token before its next pin renews the token lease. `CoordinatorBackend` took a leased token that its topology lacks for a new one.

**Fix.** It remembers the tokens that its topologies have dropped, and answers 401 for those.

**Test.** `HttpServerTest.refusesATokenThatItsTopologyHasDroppedBeforeTheNextPin`. The test of the 503 had that very set-up, and now uses a token that the topology never had.
