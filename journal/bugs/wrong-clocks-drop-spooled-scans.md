# The replicas' clocks, or a sole coordinator's, made a gateway drop current scans

**Found by** an independent tester (a model), on the fix of [one coordinator's clock](spool-drops-storable-scans.md).

**How it showed.** A gateway deleted 6 of 6 spooled scans when all replicas of their group were 20 minutes behind, and when a cluster's only coordinator was 2 hours ahead.

**Cause.** Both coordinators passed on the replicas' refusal, and by their own clocks the scans were not ahead, so it counted as two findings of expiry. With one coordinator, the client had no second to ask.

**Fix.** A refusal that only the replicas make is temporary. Such a scan is dropped once the coordinators find it expired. A refusal has the coordinator's time, and that of a single member is final only within 10 s of the client's clock.

**Cost.** A sole coordinator of 0.5.0 sends no time, so a gateway keeps expired scans until its upgrade.

**Tests.** `WrongClockTest.refusalOfAResendByTheReplicasClocksIsTemporary`, `ResendRefusalTest.soleCoordinatorsRefusalIsPermanentOnlyIfTheClientsClockAgrees`.
