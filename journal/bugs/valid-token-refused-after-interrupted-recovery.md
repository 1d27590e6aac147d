# A coordinator answered 401 to valid tokens

**Found by** an independent tester (a model).

**How it showed.** It had restarted after an interrupted recovery of the catalog.

**Cause.** Its lease knew the token, but its witness withheld the topology from which the HTTP server creates its callers.

**Fix.** Such a token gets 503.

**Test.** `HttpServerTest.reportsAnOutageForAValidTokenThatItsTopologyLacks`.

**Cost.** None.
