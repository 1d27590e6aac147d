# The sweep throttle stopped recall jobs

**Found by** an independent tester (a model), by reading, before the release.

**How it showed.** While screens were close to their deadlines, a job made no progress, so its oldest scans could expire. 0.5.0 had no throttle.

**Cause.** `SweepThrottle` refused every step whenever it admitted less than all sweeps.

**Fix.** It refuses the steps of one job and group for at most 3 s, and then admits one. A quota for the whole loop was rejected: a job over 100 groups would read each too seldom.

**Cost.** An overloaded cluster runs a job at over half of its pace. The job's reads and rows still yield to queries. The effect on screens was not measured.

**Test.** `SweepThrottleTest.admitsAStepForEachGroupOfARecallJobAfterThreeSeconds`.
