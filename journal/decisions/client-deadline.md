# Enforcing the deadline in the client

**Problem.** One run of `engine-overhead` at 200,000 scans/s reported a violation of P6 in a cold load generator: a query
"ended 0.48 s after its deadline". It was read as a late answer.

## It was probably a timeout

The checker has one message for answers and errors, and that run's history was not kept. The grace is 100 ms plus the longest delay of a
50 ms timer on a client's loop. The client read an uncached clock just before it completed a query, and the harness records the outcome in
that future's callback, on the same thread. A pause of 0.48 s between the two would have raised the grace to at least 0.53 s.
That workload has two replica groups, so it splits no sweep.

Three cold runs recorded the largest overrun by kind of outcome. None reproduced the violation, and they do not show a gain from the fix.

| Client | Scans/s | Latest answer to a screen | Latest error | Longest timer delay |
| --- | --- | --- | --- | --- |
| Before | 200,000 | Under 1 ms | 282 ms | 287 ms |
| After | 180,000 | Under 1 ms | 326 ms | 485 ms |
| After | 160,000 | Under 1 ms | 333 ms | Not recorded |

## Paths

Each of the first four has a case in `DeadlineTest` that fails on the old client. Only the first fits the report, because it
delays an outcome while every timer is on time.

| Path | Old behavior | Fix |
| --- | --- | --- |
| A call waits in the submission queue, of which 256 start in each iteration | It had no timer yet. Behind 5,000 calls, with iterations of 40 ms, a deadline of 150 ms ended after 760 ms | A call that does not fit its batch gets its timer at once |
| A split sweep merges its parts | The last check preceded the merge | One check in `Call.succeed`, directly before the completion |
| Discovery, status and catalog reads | No check | The same |
| `getRules` queues for the common pool and decodes there | No check | A second check after decoding |
| HTTP encodes the first chunk (`ActiveRequestTest`) | The last check preceded it | The check follows it |

A late confirmation of a write is still delivered: `OUTCOME_UNKNOWN` would be as late, and less useful.

**Wrong guesses:** a cached clock, and a check that precedes other callers' callbacks. The sequencer already checked each result at its own delivery.

**Found by accident:** the test that closes a client with a backlog never ended on the old code. `close` emptied the queue but not its
counter, so with over 256 queued calls the loop spun forever.

## What remains

A timeout is as late as the client's thread. The loop can also defer a due timer by one iteration, so a timeout can span two consecutive
stalls, of which the harness counts only the longer. That is from reading, and is the other explanation that fits the report.
