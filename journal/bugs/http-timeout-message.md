# The HTTP timer blamed the parser

**Found by** reading (a model). Whenever the I/O thread's timer fired before the query's own, the 504 said that the query had waited for the parser or event loop, even if it had run for its whole deadline.

**Cause.** The timer knew only whether the body had arrived.

**Fix.** The exchange records when its handler has started the call, and the message names one of three stages: upload, parsing, or running on a server that was too busy to report more.

**Test.** `ActiveRequestTest.doesNotBlameTheParserForAQueryThatHasStarted`.
