# `node add` of a catalog replica got `OUTCOME_UNKNOWN`

**Found by** [a rerun](reruns-of-release-0.6.md) of `adding-replica-stops-queries`, once in eight runs.

**Cause.** With one of three replicas down, the next generation has no leader until the added replica has copied the history. Meanwhile every replica redirects the request, and
the coordinator ended it after 3 s without progress. The cause was found by reading, and reproduced on the virtual clock.

**Fix.** Once the coordinator has pinned a later generation than the request started in, a redirect counts as progress.

**Test.** `SealTest.additionIsConfirmedAfterACopyOfTheHistoryThatOutlastsTheProgressTimeout`.

**Cost.** Such a request waits until its own deadline, which is 15 s for `node add`, if the generation never gets a leader. A copy that takes longer still ends in `OUTCOME_UNKNOWN`, and
a request that starts during the copy still ends after 3 s.
