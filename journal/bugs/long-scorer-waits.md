# A scorer that waits 30 ms times out screens on idle workers

**Found by** an independent tester (a model) of the [fix for partly blocking scorers](partly-blocking-scorer.md), with a wait on a fifth of the rows. A wait on every row fails too, and 0.2.0 has both.

**Cause.** A batch is sized for 15 ms at the worker's measured speed. Its rows wait concurrently, so it takes 30 ms whatever its size. Each batch therefore halved the speed and the next batch, down to a row or two.

**Tried and undone.** A worker reports for how long its scorers block, and a screen's batch may take twice the median of its pool. Only runs that no other could have delayed raise that figure.
A busy worker has none, so it briefly starts one run at a time when its scorers begin to block.

**Measured** on real processes with two workers and screens of 16 scans with a deadline of 500 ms, one run each on a loaded machine:

| Wait | Screens | Answered by 0.2.0 | Before | After |
| --- | --- | --- | --- | --- |
| 30 ms on a fifth of the rows | 800 | 8 | 34 | 800 |
| 30 ms on every row | 300 | 14 | 10 | 300 |
| 6 ms on every row, the control | 800 | 800 | 800 | 800 |

**Why it was undone.** An independent tester (a model) gave the scorer four connections, with 30 ms on a quarter of the rows. Below their capacity, 376 to 661 of 825 screens were answered, against all without it.
Reporting no wait while calls contend raised that to 719 and 772, but the first row above fell to 209. A wait of 70 ms under a deadline of 150 ms also still failed, even with batches as long as the deadline.
A next attempt should limit a worker's concurrent calls, so that excess rows wait in its queue instead of becoming overdue and being retried.

That tester also got only 504s, and no 429, at 1.4 times the connections' capacity. That was not run without the change.

**Test.** `BlockingScorerTest` has the expected failure.

## Earlier attempts

A later overdue threshold, no cap on a run's blocked time, a longer window of runs and a later congestion left `BlockingScorerTest` at 148 to 159 answers of 300.
These attempts cured it but harmed other scorers, on the virtual clock beside a sweep. Each case had missed none of 1,200 screens:

| Attempt | Scorer | Misses |
| --- | --- | --- |
| Longer batches for sweeps too | Four connections | 966 |
| The same, with a backoff once the calls contend | Four connections | 86 |
| The wait of all runs, which grows with the batches | Four connections | 463 |
| One run at a time whenever the waits differ | 100 ms on one row in 20 | 355 |
