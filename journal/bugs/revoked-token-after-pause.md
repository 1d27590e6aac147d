# A resumed coordinator served metrics to a revoked token

**Found by** an independent tester (a model). A coordinator was paused during `revoke`. Of 15 requests for status, metrics and traces that waited in its sockets, 11 got 200.

**Cause.** These requests need no pin, so that they work without a catalog majority. The coordinator used its last tokens whenever it had no lease, without finding out whether the majority was really gone.

**Fix.** Without a lease, such a request waits for the next pin and is authorized again. After 1 s without one it is served as before. The wait ignores the request's timeout, which its sender could shorten.
All 15 now get 401.

A discovery is still answered at once. It holds only the addresses and groups that the token's holder had already, and a client needs it to leave a coordinator that is cut off.

**Cost.** Without a catalog majority, status, metrics and traces take 1 s longer.

**Test.** `AdminRequestTest.refusesMetricsToATokenThatWasRevokedDuringAPause`.
