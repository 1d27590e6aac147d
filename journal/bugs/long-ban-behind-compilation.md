# A ban of over 64 KiB waited behind a large change

**Found by** an independent tester (a model) of [the fix for small bans](slow-change-blocks-ban.md).

**How it showed.** A ban of 5,000 names, which takes 0.1 s alone, took 6.4 s while a change of 1,350,000 names was validated.

**Cause.** Changes of over 64 KiB compile on one thread, in the order of their arrival.

**Fix.** A change of at most a quarter of the size interrupts the compilation between two rules, and goes first. The larger one then continues with the rules that it has compiled. It is overtaken like this at most four
times, so that it ends. The same ban took 0.1 s, and the large change 12.2 instead of 10.6 s (real processes, one run each).

A further thread was rejected, because it only moves the threshold and compiles two changes on one heap.

**Test.** `LargeChangeTest.bansThatNeedACompilationInterruptAMuchLargerOneAtMostFourTimes`.

**Cost.** The large change is parsed again, and has the costs of any change that is overtaken. Sizes are those of the requests, so the deletion of large rules is not interrupted.
