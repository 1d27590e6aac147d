# One crashing scan, repeated, stopped scoring

**Found by** an independent tester (a model). One scan on which the scorer halts was resent and swept, and other screens timed out.

**Cause.** Only the event loop that saw the crash suspected the row, and only for later queries. Every other loop and coordinator, and every query that
already held the row, sent it to another shared process. So all of them restarted at once.

**Fix.** A coordinator tells every worker when it begins or ceases to suspect a row. Workers return such a row as `SUSPECTED` without running it.
Remembering only a worker's own crashes was not built: the row would still end every worker's process once.

**Check.** Four workers and three coordinators on three processors, a scorer that takes 2 s to load, and three clients that resent and swept the scan for 12 s. One run each:

| | Shared processes replaced | Ordinary screens missed (500 ms) |
| --- | --- | --- |
| Before | 8 | 15 of 52 |
| After | 1 | 0 of 182 |

**Test.** `ScorerSandboxTest.crashingRowReachesOneSharedProcessAlthoughManyQueriesAlreadyHoldIt`.

**Cost.** One more message in protocol 4. While it knows a suspected row, a worker hashes each payload; that was not measured. A sound row that ran beside
the crash is isolated for all coordinators until it is scored. A worker that restarts or misses the message does not know the row.
