# A truncated gzip body got a verdict (K112)

**Found by** an independent tester (a model).

**How it showed.** A body with one changed byte and no last trailer byte got `clear`.

**Cause.** Netty compares the checksum only once the whole trailer has arrived, and says nothing about input that just ends.

**Fix.** At the end of the body, the decoder gets one more known member. That decodes as expected only after a complete trailer. Parsing the gzip framing over `Inflater` would have taken several times the code.

**Test.** `HttpServerTest.refusesAGzipBodyThatEndsAnywhereBeforeItsEnd`.
