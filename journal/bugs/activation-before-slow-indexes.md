# A version became active while the workers were still indexing it (N54)

**Found by** the project's own list of caveats. After 10 s plus an allowance for its size, the leader activated a version in any case, and queries timed out until the workers had it.

**Cause.** The leader could not tell a slow worker from one that would never get the version.

**Fix.** Workers report whether they are building an index. While the holders cannot carry the load and another worker is building, the timeout is 2 minutes longer. Bans overtake a staged change meanwhile.
A ban behind a committed version waits, but no worker could have applied it. Without any limit, a build that hangs on every worker would block the rollback too.

**Tests.** In `StagedChangeTest`: `changeWaitsPastItsTimeoutForWorkersThatAreStillIndexingAndDelaysNoBan` and `changeIsActivatedAlthoughNoWorkerEverFinishesItsIndex`.

The first version counted a download as indexing, so a worker whose chunks were lost extended the timeout. `LargeChangeTest.banDoesNotShortenTheWaitForWorkersToIndexALargeChange` showed that.

**Cost.** The author of such a change can get `OUTCOME_UNKNOWN`, where queries failed before.
