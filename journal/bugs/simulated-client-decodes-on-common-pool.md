# A simulated read of the rules raced with the virtual clock

**Found by** one failure of `OldCatalogDisksTest.servesTheBanOrRefuses[2]` on an overloaded machine: `rules.resultNow()` threw. Only tests were affected.

**Cause.** `ShuntClient.getRules` decodes on the common pool, a real thread, and then checks its deadline on the loop's clock. The simulator runs the test's 10 virtual seconds in milliseconds. If the pool's thread was later than that, the future was incomplete or had timed out. `LongSweepTest` and `RuleOptionsTest` had the same race. The trace hash covers only messages, so it is equal in passing and failing runs.

**Wrong guesses.** Salted iteration order, identity hashes and an unlucky seed: 12 fresh JVMs gave one trace hash, as did 18 with shifted identity hashes on the failing commit's classes, and 756 seeds passed. The lead was that cases 1 and 2 have the same trace and only the second failed, which excludes state left by earlier test classes. With the common pool blocked for 1 s, 5 of 5 runs failed.

**Fix.** `ShuntClient` has a constructor with a `decodeExecutor`, which decodes rules, previews, proposals and history searches. The simulator decodes on its own thread. Other clients still use the common pool. With the pool blocked, 5 of 5 runs pass.

**Test.** `OldCatalogDisksTest.decodesRulesOnTheSimulationThread`.
