# A refused request stored scans (K44, and the server's side of K14)

**Found by** an independent tester (a model) who checked a record of clients' requests.

**How it showed.** `POST /v1/scans` got 400 `OUTSIDE_RETENTION` for a scan that expired between the coordinator's check and the replicas'. Its other scans were stored.
A screen that outgrew a limit while it ran got 413 with its scans stored.

**Cause.** The write ended with the refusal of any N − W + 1 replicas, although replicas store the rows that they accept. A screen's write of its valid scans also
had its outcome discarded, so a caller could not tell whether they were stored.

**Fix.**

- A write is refused only if every replica has refused every scan, at the first attempt. Otherwise it ends with `OUTCOME_UNKNOWN`, 50 ms after it can no longer be confirmed.
- A screen's write reports `OUTSIDE_RETENTION` only after its other scans are confirmed. A store can ask for the same handling, so that a client can resend a screen's scans without judging their times.
- A screen of over 1,000 scans holds its write until its verdicts are complete, or half its time has passed, so it can still get 413.
- A screen that exceeds a limit after its write has left gets `OUTCOME_UNKNOWN`, with the limit in the message.
- So does a screen whose result does not fit into a Java client's heap, which a second tester (a model) found through a gateway (`ClientHeapTest`).

A round trip that validates before storing would delay every write. Holding every screen's write would put the disk after the join for each parcel. At first all such screens
got `OUTCOME_UNKNOWN`, which tells a caller to repeat a request that can only succeed if it is split.

**Tests.** In `RetentionTest`: `doesNotRefuseAWriteThatReplicasHaveStoredInPart`, `doesNotRefuseAScanThatOneReplicaHasStored` and
`reportsTheUnconfirmedOtherScansOfAScreenWithAnExpiredScan`. `HttpContractIT.refusesAScreenWithTooManyRuleMatches` has the screen.

**Cost.** The write of a screen of over 1,000 scans no longer overlaps its scoring. The added latency was not measured.
