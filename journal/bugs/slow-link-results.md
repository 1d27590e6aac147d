# A large result never arrived over a slow link

**Found by** an independent tester (a model) of the clients. At 10 Mbit/s, `shunt sweep` timed out on a result that plain HTTP transferred in seconds.

**Cause.** Only progress reports postponed a hedge, and they wait behind the pages. The hedge's first report then cancelled the attempt whose result was arriving, again and again.

**Fix.** A page postpones the hedge too, and an attempt that has sent pages is not cancelled for another's report.

**Test.** `RequestTest.receivesASlowlyArrivingResultFromOneAttempt`.
