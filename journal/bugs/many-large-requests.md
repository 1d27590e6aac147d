# A burst of large screens stalled the coordinator

**Found by** an independent tester (a model) of the limits: beside 120 screens of 50,000 scans, half of the small screens failed, many with a false 503.

**Cause.** [A page is bounded](large-screens-delay-pins.md), but every request decoded one in each iteration of the event loop, and every result sent one.
An iteration so had up to 120 pages, and a small screen needs several iterations.

**Fix.** `PageScheduler` runs four further pages in an iteration, earliest deadline first, for all screens, stores and results together.

**Measured** on real processes on four shared cores, with one coordinator. Small screens had a deadline of 500 ms.

| | Small screens that failed | With 503 | Large screens that succeeded | Longest collection |
| --- | --- | --- | --- | --- |
| Before | 49 of 93 | 26 | 92 | 1.96 s |
| After | 2 of 244 | 0 | 116 | 0.77 s |
| After, second run | 5 of 249 | 0 | 119 | Not recorded; the slowest screen took 1.4 s |

**The heap (N48).** The queued rows were millions of small objects, and could fill half of the heap. `LargeRequestQueue` now lets requests of over 1,000 scans wait undecoded, earliest deadline first, while
the running ones hold a 32nd of the heap. One that waits is packed into one array, and an HTTP body waits unparsed. An urgent request passes. If none has started for a 16th of the next one's timeout, the running ones stop counting.
The first version started only one more then. An independent tester (a model) showed that three writes to a paused group made two thirds of 100 writes to a healthy one time out.

One run each on five shared cores: 100 screens of 50,000 scans, beside 50 small screens a second with deadlines of 150 ms.

| Interface | Build | Large screens answered | Small screens missed | Longest young, full collection | Resident memory at the end |
| --- | --- | --- | --- | --- | --- |
| Java | Before | 68; the others got 429 | 17% | 229 ms at most, for either | 2.3 GiB |
| | After | 100 | 21% | 190 ms, none | 4.0 GiB |
| HTTP | Before | 96 | 34% | 152 ms, 1,398 ms | 3.7 GiB |
| | After | 100 | 9% | 149 ms, 735 ms | 1.8 GiB |

**Wrong guess, and open.** The queue bounds the live heap, and refuses nothing, but it does not shorten young collections. Each running screen outlives a few of them, so every row is promoted once,
however few screens run. Only rows outside the heap, or a screen that streams as a sweep's part does, would avoid that. Its write and its removal of repeats need all rows, so that was not tried.

**Tests.** In `LargeQueryTest`, `answersASmallScreenWhileManyLargeRequestsAreDecoded` and `holdsLittleOfTheHeapInABurstOfLargeScreens`, and `LargeRequestQueueTest`.
The expected failure `holdsFewRowsOfOneLargeScreenInTheHeap` shows the rows of a running screen, and not the pause.

**Cost.** A request or result of several pages waits for the pages of those with earlier deadlines.
