# A delayed task read another scorer's model

**Found by** an independent tester (a model) of the [class loaders of pool threads](scorer-pool-threads.md). With two scorers, a restart changed `block` to `clear` under one digest.

**Cause.** The common pool starts its one thread for delays on first use, and that thread inherits the context class loader of whichever scorer came first.

**Fix.** With several scorers, the thread starts before they load, with the loader that selects the scorer from the stack.

**Test.** The case `delayed` of `ScorerSystemClassLoaderTest.poolThreadsUseTheClassPathOfTheCallingScorer`.

For the other threads that the JDK starts once for a process, see [scorer-shared-threads.md](scorer-shared-threads.md).
