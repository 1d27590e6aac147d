# A reader of the audit trail missed a version

**Found by** an independent tester (a model) (K114). A token's event was listed while an earlier version waited for a paused worker, so a reader that stopped at a known id never saw that version.

**Cause.** Versions were listed up to the pinned one, and other events without a limit.

**Fix.** The page lists each version that an event follows. Holding events back instead would hide an acknowledged revocation.

**Tests.** `AuditTrailTest.listsAVersionThatWaitsForItsActivationBelowALaterEvent`.

**Cost.** The trail can list a committed version shortly before it is active.
