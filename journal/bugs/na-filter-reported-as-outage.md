# A filter with NA1993 looked like an outage during an upgrade

**Found by** an independent tester (a model), in the fixes for 0.6.0. The sweep got 503 or 504 from intake nodes of 0.5.0.

**Cause.** Only rules were gated on the cluster version.

**Fix.** A sweep checks its filter against the pinned cluster version, and fails with `VERSION_CONFLICT`.

**Tests.** `SweepTest.refusesAFilterWithAnNaNumberUntilTheFinalization`.

**Cost.** None.
