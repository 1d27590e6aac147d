# A sound row was listed as failed under ordinary load (K106)

**Found by** an independent tester (a model).

**How it showed.** Workers had one core each, and eight callers sent ordinary screens. A row that computes for 800 ms under a deadline of 2 s was in `failed_rows` in 9 of 10 screens. It got its verdict once the load stopped.

**Cause.** The [fix for starved spinning rows](starved-spinning-row-times-out.md) charges a call its wait for a core while it is *exclusive*. That only meant that the scorer had no other awaited overdue call, so the wait behind ordinary rows counted.

**Fix.** `ActiveWork` holds the worker's tasks, the running batches of all scorers, and the awaited overdue calls. A sample of 20 ms is exclusive only if the call was the only item during all of it.
On a shared machine, the tester's script lists the row in 7 of 10 screens before the fix, and in none after it.

| Option (not built) | Why not |
| --- | --- |
| Subtract the CPU time of the other calls | On half a core, they delay the call for twice that time. It also omits joins and reads |
| Look for other work only at the moment of a sample | A row that a light load delays past its deadline would still be charged most of its wait |

**Cost.** On a worker with under 0.6 cores for the call and steady other work, a spinning row's first query times out instead of listing it. The call keeps its own time for the next query.

**What remained.** A CPU limit or another process could still get a sound row listed. See [the next fix](starved-sound-row-listed.md).

**Test.** `ScorerFailureTest.blamesNoRowThatWaitsBehindOrdinaryRows`.
