# A ban waited twice for the validation of a large change (N54)

**Found by** the project's own list of caveats, as 1.4 s for 100,000 rules. On real processes, a change that modified 100,000 rules delayed two bans by 2.5 to 3.1 s each.

**Cause.** Once a ban had overtaken it, the leader evaluated the change again in the slot for writes, before its staging and before its commit. In a profile of those evaluations, 37% went to finding narrowed bans, and 34% to decoding and validating rules that had not changed.

**Fix.** The leader stages the result of the compilation directly, because workers add the overtaking changes anyway. The evaluation before the commit reuses the checks that depend only on the diff, if that is equal.
Skipping that evaluation was rejected: the conflicts of replacements and merges depend on the overtaking versions.

**Measured** with three replicas and two rule workers on four shared cores, the C1 compiler only, and a ban 100 ms after each acknowledged one. Each change modifies 100,000 rules.

| Build | Change, s | Bans over 0.25 s in each change |
| --- | --- | --- |
| Before, first run, under a profiler | 9.4 to 16.4 | Two or three, of 2.5 to 3.1 s |
| After, first run | 5.0 to 6.4 | One of 0.8 to 1.2 s, and once another of 0.3 s |
| Before, second run | 11.7 to 25.9 | Two to five, of up to 3.6 s |
| After, second run | 6.3 to 8.0 | One of 0.9 to 1.1 s |

**Open.** One ban still waits for the diff, the log entry's commit and its application. Versions are one chain, so a ban that follows the start of that commit cannot precede it.

**Tests.** `LargeChangeTest.overtakenChangeIsStagedWithoutAnEvaluationForWhichBansWait` and `ChangeCacheTest`. `banWaitsForTheLastEvaluationOfALargeChange` is expected to fail.

**Cost.** A change that conflicts with its overtaker is indexed before it is refused. The leader holds the previous diff until the change ends.
