# A gateway reported ready although no worker could score

**Found by** an independent tester (a model). With no running worker that had the active scorers, every query failed and `/health/ready` answered 200.

**Cause.** The [readiness check](gateway-readiness.md) asked only whether workers answer. A coordinator learned of missing or broken scorers from failed rows, and forgot that after a second.

**Fix.** Each reply of a worker says whether it lacks the active scorers, or they fail on a control row. Readiness needs one responsive worker of any role that reports neither.

**Tests.** `AdminRequestTest.isReadyOnlyWhileSomeWorkerHasTheActiveScorers`, and `ScorersIT.brokenWorkersLogNoScanFieldAndRecoverWhileIdle` on real processes.

**Cost.** One field in `WorkerLoad`. A row that stalls the scorers of every worker makes gateways unready until one has recovered.
