# Resending ended after one refusal (K14)

**Found by** an independent tester (a model) of the clients. A gateway silently gave up on valid, unconfirmed scans in three ways.

| Trigger | Cause | Fix |
| --- | --- | --- |
| One scan of the screen has a wrong time | The resend was an ordinary store, which is refused as a whole | A resend skips the scans outside the retention, as the screen's own write does |
| One coordinator has a wrong clock | Its `OUTSIDE_RETENTION` counted as every coordinator's | Any refusal of a screen's write is final only from a second coordinator, even one that is down now, and from a third if one is connected |
| One address fails its TLS handshake during an outage | One link's refusal counted as the cluster's, and as a final 401 | Only a coordinator's refusal of the token is final, or a failed handshake with every seed of a client that never connected |

Filtering by the client's clock was rejected, since that can be the wrong one.

The first version of this fix caused a bug, which a second tester (a model) found: while the other coordinator was down, expired scans held their verdicts and filled
the buffer, so valid scans were dropped. Refused scans now release their verdicts at once, and give up their memory first.

**Cost.** A screen whose scan really is outside the retention causes up to two further stores.

**Tests.** `ResendRefusalTest`. `StoreTest.exposesRefusedWriteWithTheVerdicts` keeps its assertions, but its other coordinators now answer a store.
