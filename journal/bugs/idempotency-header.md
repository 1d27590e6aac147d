# A repeated rule change undid a ban

**Found by** an independent tester (a model) of the clients. The manual tells HTTP callers to repeat an unanswered request under the same `Idempotency-Key` header. A rule change
that was repeated so was published twice, and the late copy undid a later ban.

**Cause and fix.** Only queries read the header. It is now also the default of a change's `idempotency_key`.

**Cost.** A caller that sends one header value with different changes now gets 400.

**Test.** `HttpServerTest.takesTheIdempotencyKeyOfARuleChangeFromItsHeader`.

**Reported with it, and left.** `"party": []` is an absent condition, so the rule matches by its other conditions. Release 0.2.0 specifies that, the Java API cannot tell the two apart,
and programs that serialize every field send such lists. It can flag too many scans, but clears none.
