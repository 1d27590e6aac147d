# A decision search with a deadline of 200 ms or less found nothing

**Found by** an independent tester (a model) of the decision log, who reported 504 for such searches.

**How it showed.** On real processes, every such search got 200 with no decision and a gap for all times, even in a log of one record. So a caller could never continue.

**Cause.** The first poll of a coordinator only starts its search. The second came after 150 ms, and the answer is sent after three quarters of the deadline.

**Fix.** The interval is at most a tenth of the deadline. A search still starts only after the log's next write, up to 100 ms later, so a shorter deadline can get only gaps.

**The 504** did not follow from the deadline. It was tried with deadlines of 20 to 400 ms, directly and through a gateway, on a large log, and with a paused coordinator or catalog replica.
Two of about 1,350 searches got it, both with 100 ms, among eight at once, and with the whole cluster on three cores. That fits a stall longer than the last quarter of the deadline, after which any request gets 504.

**Test.** `CoordinatorAdminTest.returnsTheDecisionReportOfAFastSearchWithinAShortDeadline`. On real processes, 12 of 12 searches with 200 ms found the decision, against none before.

**Cost.** A search with a deadline under 1.5 s polls more often, up to eight times.
