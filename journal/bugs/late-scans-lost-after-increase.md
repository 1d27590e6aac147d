# Late scans were lost after a retention increase (K76)

**Found by** an independent tester (a model).

**How it showed.** After an increase, 100 late scans were confirmed. Rolling restarts then removed them from every replica, and a recall answered 200 without them.

**Cause.** A write was checked against each replica's own watermark, so three replicas confirmed scans below the fourth's. Restarts spread that watermark, because the catalog had declared its range expired.

**Fix.** Coordinators and replicas refuse scans below the [one bound](../decisions/retention-bound.md) that recoveries trust. A recovery also merges from every peer that answers before it inherits a watermark inside the present retention, which protects late scans that 0.5.0 confirmed.

**Tests.** `RetentionBoundTest.refusesALateScanThatAnotherGroupsPurgeWouldDrop`, `…IfNoNodeHasPurged` and the random sequences. Both testers' scripts pass, because the late scans are refused.

**Cost.** A late scan that is older than the newest purged scan of any node is refused, although its own group might have been able to store it.
