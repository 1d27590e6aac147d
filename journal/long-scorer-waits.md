# A scorer that waited 30 ms timed out screens on idle workers

**Found by** an independent tester (a model) of the [fix for partly blocking scorers](partly-blocking-scorer.md), with a wait on a fifth of the rows. A wait on every row fails too, and 0.2.0 has both.

**Cause.** A batch is sized for 15 ms at the worker's measured speed. Its rows wait concurrently, so it takes 30 ms whatever its size. Each batch therefore halved the speed and the next batch, down to a row or two.

**Fix.** A worker reports for how long its scorers block, and a screen's batch may take twice the median of its pool. Only runs that no other could have delayed raise that figure.
A busy worker has none, so it briefly starts one run at a time when its scorers begin to block.

**Measured** on real processes with two workers and screens of 16 scans with a deadline of 500 ms, one run each on a loaded machine:

| Wait | Screens | Answered by 0.2.0 | Before | After |
| --- | --- | --- | --- | --- |
| 30 ms on a fifth of the rows | 800 | 8 | 34 | 800 |
| 30 ms on every row | 300 | 14 | 10 | 300 |
| 6 ms on every row, the control | 800 | 800 | 800 | 800 |

**Test.** `BlockingScorerTest`, `ScorerWaitMeterTest` and `CostModelTest`.

**Cost.** `WorkerLoad` has a new field. A scorer with few connections gets more calls at once. With four connections and 30 ms on a quarter of the rows, the p99 of screens beside a sweep rose from 90 to 201 ms.
With 10 ms under a lock it rose from 135 to 273 ms, and the sweep took 7.1 s instead of 5.7. No screen failed in those runs. On the virtual clock, two connections near their capacity missed 67 screens of 1,200 instead of 44.

**Limits.** Sweeps keep their short batches, and so their speed. Only Linux measures the wait.

## Open: a wait of nearly half the deadline

An independent tester (a model) of this fix got 1 of 400 screens answered with a wait of 70 ms and a deadline of 150 ms. A batch may take only 3/8 of the deadline, but that is not the only cause.
With the whole deadline as the limit, the expected failure in `BlockingScorerTest` still answered none, and two real runs answered 0 and 241 of 400. The workers had measured the wait, and their speed stayed at 20 to 60 ms a row.

## What failed

A later overdue threshold, no cap on a run's blocked time, a longer window of runs and a later congestion left `BlockingScorerTest` at 148 to 159 answers of 300.
These attempts cured it but harmed other scorers, on the virtual clock beside a sweep. Each case had missed none of 1,200 screens:

| Attempt | Scorer | Misses |
| --- | --- | --- |
| Longer batches for sweeps too | Four connections | 966 |
| The same, with a backoff once the calls contend | Four connections | 86 |
| The wait of all runs, which grows with the batches | Four connections | 463 |
| One run at a time whenever the waits differ | 100 ms on one row in 20 | 355 |
