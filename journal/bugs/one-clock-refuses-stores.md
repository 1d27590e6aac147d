# One coordinator's clock made a refusal final (K108)

**Found by** an independent tester (a model).

**How it showed.** A starting gateway deleted its spool on one coordinator's refusal. So did a running one whose seed was another name of that coordinator. A plain store told its caller to drop current scans.

**Cause.** Before the discovery the client saw no second coordinator, and afterwards it counted the seed as one. A plain store never asked a second.

**Fix.** Only members count, and a call waits for the discovery. A plain store asks other coordinators after `OUTSIDE_RETENTION`, unless they are down or silent. Plain HTTP on the coordinator with the wrong clock still gets that refusal; the manual now tells its caller to keep scans that are after the range.

**Test.** `ResendRefusalTest.newClientTakesNoSingleCoordinatorsWordForATime`. `StoreTest` now expects three refusals of a time instead of one, with the same outcomes.
