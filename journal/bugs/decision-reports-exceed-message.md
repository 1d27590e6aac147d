# A decision search timed out when its findings exceeded one message

**Found by** an independent tester (a model) of the limits. Two logs each had 38 MB for one parcel. Through a gateway, the search got 504 with no decisions and no gap.

**Cause.** Each log's report was bounded, but not their sum, and the transport throws for a message of over 65 MiB.

**Fix.** `DecisionCollector` replaces a report that takes the sum past 64 MiB with a gap for that coordinator. That also bounds the memory of a search.

**Test.** `CoordinatorAdminTest.replacesADecisionReportThatExceedsTheResponseWithAGap`, which failed before the fix. The tester's script and its control pass on real processes.

**Cost.** A coordinator's own HTTP port returned all 76 MB, and now reports the same gap.
