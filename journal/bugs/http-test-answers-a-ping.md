# An HTTP test failed on a busy machine

**Found by** a full run of `bin/test` at a load of 90. `HttpServerTest.stopsASearchWhoseCallerHasDisconnected` got 504 instead of 200.

**Cause.** The test took seconds to build a response of 500,000 rules, so the server's client pinged the mock coordinator. The test then answered that ping instead of its next request. A sleep of 4 s showed the ping in the inbox.
The first guess, a search thread of an earlier test, was wrong.

**Fix.** The mock coordinator drops pings. No limit or assertion changed.
