# A refused approval was audited, and a repeated one refused

**Found by** an independent tester (a model) (K111, K147). An approval that got 409 appeared as `proposal_approved`. The keyed repeat of a successful one got 409 after a rejection. A repeated id in `delete` was accepted.

**Cause.** The approver was set before the check for conflicts. Only two states answered a repeat. Nothing compared the deleted ids.

**Fix.** A conflict marks the unapproved record. A schedule answers a repeat in every state. New requests, but not stored proposals, are checked for repeated ids.

**Tests.** `refusedApprovalIsNeitherRecordedNorRepeatable` and `repeatedApprovalOfAScheduleSucceedsAfterItsRejection` in `ProposalTest`, and `AssertedRulesTest.refusesARepeatedIdInDelete`.

**Cost.** The repeat of a schedule's approval that 0.5.0 refused now returns `conflicted` with status 200.
