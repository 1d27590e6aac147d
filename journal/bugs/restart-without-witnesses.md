# `cluster restart` could stop most nodes outside the catalog

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With five of eight such nodes running, the plan restarted one of the five. A single catalog replica then accepts no change, and neither do several while one of them restarts.

**Cause.** The planner had a constraint for each quorum except that of the witnesses.

**Fix.** A batch leaves a majority of them reachable. If there is none, the restart of a catalog replica is an outage too.

**Test.** `RestartPlannerTest.keepsTheMajorityOfTheNodesOutsideTheCatalog`.

**Cost.** A cluster with about half of those nodes down gets smaller batches, or needs `--allow-outage`.
