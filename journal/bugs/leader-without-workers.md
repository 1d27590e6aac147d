# A leader that reached no join worker failed queries after each change

**Found by** an independent tester (a model). With the leader cut off from the rule and mixed workers, all queries got 504 for up to 2 s after each change.

**Cause.** The leader ignores silent workers. With none left, it activated each version at once. The workers learned of it from a follower, but only when they renewed their subscriptions, every 2 s.

**Fix.** If most undrained workers are silent, the leader waits at least 3 s, and if all are, also the allowance for the change's size.
The first fix waited only if no worker answered. A second tester (a model) left the leader one drained worker, or one of four loaded ones, and up to half of the screens failed.

Stepping down would rotate leaders for as long as the workers are down. A fetch at the first rejected task would still fail queries while a large change is indexed. Neither was built.

**Test.** `RuleDistributionTest.workersThatAreCutOffFromTheLeaderHoldEachVersionAtItsActivation`, which failed before the fix. The tester's script, in which 60 to 110 of 320 screens had failed, now passes.

**Cost.** Each change takes 3 s during such a partition, and while most undrained join workers are down.
Only 16 versions may be pending, so 32 of 80 concurrent bans then got `OUTCOME_UNKNOWN`, where 0.2.0 answered all in 1.5 s. That is a known issue.

**A regression.** The allowance first applied with any silent majority. A third tester (a model) killed two of three workers, and a ban behind 100,000 rules timed out.
It now takes 3.1 s. `largeChangeIsAcknowledgedWithin4SecondsIfMostWorkersAreDown` failed before.
That fix let an idle, drained worker stand for the loaded ones, and a fourth tester (a model) saw a third of the screens fail after a change of 24 MB. Only an undrained one counts now
(`leaderThatReachesOnlyADrainedWorkerAllowsForTheSizeOfAChange`, which failed before). With an undrained one, 109 of 1,200 screens failed in one run, which stays open.

**Open.** A leader that reaches at least half of the workers ignores the load of the others, so its holders can be too few for 2 s. Waiting then would delay each ban by 3 s while one of two workers is down.
`leaderThatReachesHalfOfTheWorkersWaitsForTheCapacityThatTheLoadNeeds` is the expected failure. This case was not run on real processes.
The leader also cannot tell dead workers from unreachable ones. With only a drained worker alive, a fifth tester (a model) saw 100,000 rules take 14.8 s, against 1.9 s in 0.2.0, and a ban behind them time out.

**Later (N55).** [Polls through a follower](../decisions/staged-changes.md#silent-workers) ended the waits above. A check on real processes, with four rule workers and about 200 screens a second, one run each:

| Workers that the leader cannot reach | Six bans in series | 80 concurrent bans | Screens that failed |
| --- | --- | --- | --- |
| None | 0.07 to 0.13 s | All acknowledged within 3.4 s | 0 of 745 |
| Three | 0.05 to 0.11 s | All within 2.5 s | 0 of 566 |
| All four, which are most witnesses too | 3.1 s, in which the leader stepped down, and then 0.04 to 0.06 s | All within 2.5 s | 0 of 1,595 |
