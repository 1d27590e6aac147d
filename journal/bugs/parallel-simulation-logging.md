# Parallel simulations failed while logging initialized (K50)

**Found by** an independent tester (a model). `shunt simulate random-faults --count 4` failed three seeds with a `ClassCastException`.

**Cause.** While one thread initializes SLF4J, the others get a substitute factory, which `InternalErrorFilter` cast to Logback's.

**Fix.** `Jobs` initializes logging before it starts its threads.

**Test.** `LauncherIT.runsSimulationsInParallelFromTheStart`, which needs a new JVM.
