# Caveats that the manual gained or lost

A model that read the manual's history listed the limits that were added after a failing run, and those that were removed while the behavior stayed.

| Added caveat | Outcome |
| --- | --- |
| 413 with stored scans | Fixed: [refused-store-is-stored.md](refused-store-is-stored.md) |
| 429 without a catalog majority | Fixed: [overload-without-majority.md](overload-without-majority.md) |
| 4 MiB of failed rows; a scorer that ends its worker | Fixed: [failed-rows-in-pages.md](failed-rows-in-pages.md), [scorer-processes.md](../decisions/scorer-processes.md) |
| All disks of a group emptied or rolled back | See [empty-disks-vouch.md](empty-disks-vouch.md) and [rolled-back-disks.md](rolled-back-disks.md) |
| A script's stale import only warns | See [script-import-shared-token.md](script-import-shared-token.md) |
| The 2 s after a majority's return exclude rule changes | Stays; see below |
| A paused coordinator answers late over plain HTTP | No fix is possible, because no other process has the connection |
| An ordered recall can time out | Stays. Every row must meet the last change, so the only alternative is to hold screens or acknowledgements: [recall.md](../decisions/recall.md). P6 allows the timeout |
| A gateway that stops loses unconfirmed scans | Stays. It answered `"stored": false`, and the contract has the HTTP caller resend |
| The decision log has one copy, and a crash loses waiting records | Stays, because no query waits for the log. Each loss is a reported gap: [decision-gaps.md](decision-gaps.md) |
| A coordinator without a majority serves status to a revoked token | Stays. It cannot learn of the revocation, so the alternative is no status in an outage. The case of a pause is [fixed](revoked-token-after-pause.md) |
| HTTP clients ignore `ca.revoked`, and open connections survive a revocation | Stays. Shunt cannot change which certificates another program trusts. Closing the connections of a revoked or removed node would be a new feature: [design-review.md](../decisions/design-review.md) |
| P2 needs the other nodes' disks while one replica is dead and another old | Stays. With those disks old too, nothing that runs differs from a current majority, which P7 requires to answer |

| Removed caveat | Outcome |
| --- | --- |
| A starved coordinator answers late | See [late-responses.md](late-responses.md) |
| Queries succeed within 2 s unless they are refused for overload | A load above capacity must be refused at any time, which P6 allows. `AdmissionTest.keepsAShareForSweepsWhileScreensSaturateTheWorkers` covers the starved sweeps |
| Workers drop a version that a query needs | Fixed: [dropped-rule-version.md](dropped-rule-version.md) |
| A long sweep under rapid changes; activation after a timeout; serving without witnesses; a replaced machine that runs on; the age of `base_epoch`; the TCP timeout; `/v1/scans` without a majority | The manual states them again |
| A frame with over 250,000 fields closes its connection | The Java client refuses such a request first: [oversized-sweep-request.md](oversized-sweep-request.md) |

A cold fleet's first seconds, and a slowed coordinator that stays ready, cause explicit timeouts. They count as missed deadline targets, and were not worked on.

## Rule changes after a majority returns

A default local cluster ran at f39710b2 on two cores, without load. A random catalog majority was paused for 3, 8 and 20 s, three times each.
The first acknowledgement came 0.23 to 0.65 s after it resumed. The bound of 2 s was still not restored: earlier runs under load took up to 4.4 s, and an election with random timeouts has no upper bound.

A later attempt to reproduce the 4.4 s (N63) failed. It paused or isolated a random majority for 1 to 20 s, ten times among three replicas and 24 times among five, under about 200 screens a second on four busy cores.
The first acknowledgement came 0.09 to 0.88 s after the majority's return, and no such change needed a repeat.
