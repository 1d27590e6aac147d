# An expired token was reported as an outage (K147)

**Found by** an independent tester (a model).

**How it showed.** After a reconnect, a client got `CATALOG_UNAVAILABLE`, and its unconfirmed scans stayed pending.

**Cause.** The client recognized only the message of an unknown token.

**Fix.** `Tokens.isTokenRefusal`, beside the code that creates both messages, recognizes both. A new field would have missed the coordinators of 0.5.0.

**Test.** `ResendRefusalTest.reportsAnExpiredTokenAfterAReconnect`.

**Cost.** None.
