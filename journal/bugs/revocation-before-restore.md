# A token that was revoked before a restore kept its schedule

**Found by** an independent tester (a model), in the fixes for 0.6.0. The restore brought the schedule back, and it deleted a ban with the revoked token's approval.

**Cause.** A revocation marked only the proposals whose records the catalog had.

**Fix.** It also marks each pending entry without a record, which keeps a list of names. The repair compares those with the restored proposer and approver.

**Tests.** `ProposalRecoveryTest.revocationBeforeARestoreHoldsOnlyTheSchedulesOfThatToken`.

**Cost.** None beyond those names in the topology.
