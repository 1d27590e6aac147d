# A gateway reported ready while its queries failed

**Found by** reading (a model). On real processes, `/health/ready` answered 200 with the only rule worker paused, and with an analyst's token.

**Cause.** It only read the active version, which any token may do and which needs no worker.

**Fix.** The gateway also asks a coordinator whether the token has the role `controller`, and whether a rule or mixed worker and an intake node answer. An idle coordinator does not notice a paused
worker, so it probes those that have been quiet for 250 ms. If it finds none, the client asks another coordinator.

A trial screen was rejected: it would store a scan, call the site's scorers and enter the decision log. A gateway stays ready before the first rule version, as a coordinator does,
because a script may wait for it in order to publish that version.

**Cost.** A gateway whose token only changes rules is never ready.

**Tests.** `AdminRequestTest` and `QueryCommandsIT.gatewayAnswersWhileEitherCoordinatorIsPaused`.
