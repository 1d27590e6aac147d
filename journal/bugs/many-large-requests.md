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

**Open.** The queued rows are millions of small objects, and may fill half of the heap. Collections took 20 s of the burst's 46 s, and the longest outlasts a small screen.
A lower memory limit would refuse screens that succeed now, and rows outside the heap are too large a change, so neither was tried.

**Tests.** `LargeQueryTest.answersASmallScreenWhileManyLargeRequestsAreDecoded`. The known issue's test, `holdsLittleOfTheHeapInABurstOfLargeScreens`, shows the live heap and not the pause.

**Cost.** A request or result of several pages waits for the pages of those with earlier deadlines.
