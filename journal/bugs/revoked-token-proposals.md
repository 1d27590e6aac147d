# A revoked token's schedules stayed approved

**Found by** the project's own list of caveats (N20).

**Cause.** A revocation did not look at proposals.

**Fix.** The revocation's own command marks their entries in the topology, so the witnesses record that, and neither a due schedule nor a new token of that name can come first. The leader then reopens each with a reason, an audit event and the alert `ShuntProposalHeld`. Rejecting them would let a rotation cancel a ban. Comparing names on a timer would miss a rotation.

**Tests.** `ProposalTest.revocationHoldsAScheduleUntilANewApprovalEvenIfTheNameIsReused`.

**Cost.** A rotation needs a new approval of each schedule. It needs cluster version 7, and the tokens that a recovery replaces hold nothing.
