# One coordinator's clock made a refusal final (K108)

**Found by** an independent tester (a model).

**How it showed.** A starting gateway deleted its spool on one coordinator's refusal. So did a running one whose seed was another name of that coordinator. A plain store told its caller to drop current scans.

**Cause.** Before the discovery the client saw no second coordinator, and afterwards it counted the seed as one. A plain store never asked a second.

**Fix.** Only members count, and a call waits for the discovery. A plain store asks other coordinators after `OUTSIDE_RETENTION`, unless they are down or silent. 

**Plain HTTP** on the coordinator with the wrong clock still got that refusal. With clocks two hours ahead and behind, its screens, sweeps and recalls were answered, and only `/v1/scans` was refused.
That coordinator now forwards a write that it refuses for its times, and so asks the others as a Java client does. A write that has really expired costs up to three more attempts.
`ScreenForwarderTest.asksOtherCoordinatorsBeforeItRefusesTheTimesOfAWrite` shows it.

**Test.** `ResendRefusalTest.newClientTakesNoSingleCoordinatorsWordForATime`. `StoreTest` now expects three refusals of a time instead of one, with the same outcomes.
