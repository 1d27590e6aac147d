# One coordinator's clock made a refusal final (K108)

**Found by** an independent tester (a model).

**How it showed.** A starting gateway deleted its spool on one coordinator's refusal. So did a running one whose seed was another name of that coordinator. A plain store told its caller to drop current scans.

**Cause.** Before the discovery the client saw no second coordinator, and afterwards it counted the seed as one. A plain store never asked a second.

**Fix.** Only members count, and a call waits for the discovery. A plain store asks other coordinators after `OUTSIDE_RETENTION`, unless they are down or silent. 

**Plain HTTP** on the coordinator with the wrong clock still got that refusal. With clocks two hours ahead and behind, its screens, sweeps and recalls were answered, and only `/v1/scans` was refused.
That coordinator now forwards a write that it refuses for its times, and so asks the others as a Java client does. A write that has really expired costs up to three more attempts.
`ScreenForwarderTest.asksOtherCoordinatorsBeforeItRefusesTheTimesOfAWrite` shows it.

**Test.** `ResendRefusalTest.newClientTakesNoSingleCoordinatorsWordForATime`. `StoreTest` now expects three refusals of a time instead of one, with the same outcomes.

**Which refusal is reported.** A store reported its last refusal, which could have the range of a clock that is ahead. An independent tester (a model) showed that a caller who follows the manual then drops current scans.
Every refusal of a time now has its coordinator's clock, and the store reports the median, or the earlier of two. With two coordinators of which one is behind, the caller keeps an expired scan until that clock is corrected.
`ResendRefusalTest.storeNeverReportsTheRangeOfTheClockThatIsAhead` shows it.
