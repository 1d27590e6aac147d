# A handshake counted as a round trip

**Found by** reading the traces of a new cluster's first queries, which expected 42 to 180 ms for a task of 1 ms.

**Cause.** A coordinator's first probes wait for the connection, and their replies were samples of the round trip. An idle coordinator takes no more samples, so it began the load with those.
They lengthen its timeouts, and make it avoid the workers whose handshake was slow.

**Fix.** A message that was sent before the first reply on the current connection gives no sample.

**Test.** `SlowHandshakeTest`.
