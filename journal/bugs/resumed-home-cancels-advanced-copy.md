# A resumed home made the root cancel an almost finished copy

**Found by** an independent tester (a model), before the release. It paused the home of a part of 3.5 s, and resumed it after 80% of that time. The part started from zero there, and the sweep timed out in 2 of 2 runs. 0.5.0 answered both.

**Cause.** 838f316f took a raced task always to be ahead of its copy, although a paused home's task is raced too. The older comparison, for a task that was replaced for health, had the same mistake in a smaller form:
it counted the home's silence before the copy's start as progress, ignored a silence of the copy's coordinator, and forgot the progress of a part that a new task had attached to.

**Fix.** `RunTimeBounds` keeps a lower and an upper bound of each task's run time. A coordinator's silence does not count, and the time between its last report and that silence counts only for the upper bound.
The root cancels a task only if its upper bound is at most the other's lower bound. It keeps the home's task while the copy's coordinator has failed, and for its first 250 ms of run time, in which a cached part finishes.
Nothing changes before a copy has run for 250 ms.

With the fix, the tester's script answered 2 of 2 sweeps, in 6.9 and 5.5 s beside 6.6 and 6.3 s without a fault, on a shared machine.

**Cost.** If the bounds overlap, both tasks run until one finishes. That work was not measured.

**Limit.** Run time stands in for progress, so a home that was cut off only from the root counted as paused. That was [fixed later](raced-parts.md).

**Tests.** `SweepRootTest.keepsTheCopyThatIsAheadOfAResumedHome` and `keepsTheProgressOfAHomeThatIsAheadOfItsCopyAcrossTwoPauses`.
