# Batches and a declared concurrency for scorers

**Problem.** Each row and scorer cost a [socket round trip](scorer-processes.md) and a blocked thread in the worker. A scorer that [waited 30 ms](../bugs/long-scorer-waits.md) collapsed beside idle cores,
with 504 and no 429. All scorers shared one cost estimate, and a meter read `/proc` and counted monitor waits to guess whether a call had blocked.

## Design

- **Protocol.** A worker sends numbered batches on one socket, and results return in any order on another. The child runs the same `ScoreRun` as a stand-in in the worker, so every policy stays on the event loop and runs on the virtual clock.
- **Progress.** The child writes each batch's running row to shared memory, so a crash or hang of a `Scorer` still names one row. A request for the progress was rejected: a stalled or dead process does not answer.
- **One queue for each scorer.** A request names any list of scorers. Each has its own limits, health, processes and `ScorerStatistics`.
- **Splitting.** A call that throws is bisected. Bisecting a hang would cost a timeout at each step, and bisecting a crash a process start, so those rows run singly, after a crash in isolation.
- **Waits.** One worker cannot tell a wait in the scorer from a wait for a core, but a coordinator can take the median of all workers. Above 7.5 ms, it widens each worker's window and time limit by that wait,
  and admission counts the scorers' capacity. The worker then measures its speed from each batch's share of the concurrency.
- **Concurrency.** A default of one call for each core was rejected, because 0.3.0 promises that a `Scorer` may block. Without a declaration, the highest recent share of a core still sets it, and up to 16 small batches for each core may always overlap.

## Steps

On the virtual clock, with eight workers of one core, screens of four scans and a deadline of 500 ms unless noted. Each figure is one run, in scans answered each second.

| Scorer, with a wait of 30 ms | Offered | Before | First version | With the three fixes below |
| --- | --- | --- | --- | --- |
| Every row; deadline 150 ms | 5,000 | 0 | 5,000 | 5,000 |
| Every row; capacity 17,067 | 34,000 | 193 | 16,272 | 17,109 |
| Every row; `max_concurrency` 8, capacity 2,133 | 4,266 | 0 | 1,061 | 2,148 |
| A quarter of the rows, on an undeclared pool of four | 2,500 | 2,048 | 464 | 2,298 |
| The same, beside a sweep | 1,500 | 1,500 | 341 | 1,494 |
| The same pool, declared | 2,500 | 2,048 | 2,500 | 2,500 |
| Every row, on an undeclared pool of four; capacity 1,067 | 700 | 0 | 557 | 472 |

1. Half of the capacity was unused: rows did not spill to intake nodes, because their CPU time was not worth an exchange. A wait now always is.
2. Calls that queued for the hidden pool became overdue, and each was retried on two more workers. The threshold now follows the 90th percentile of the wait, not its mean.
3. Small batches were limited to 64 for each core, all of which could queue inside the pool. They are limited to 16.

## A limit that follows the latency

Calls that queue for a pool look like a service that has become slower, and the right responses are opposite. `ConcurrencyLimit` tells them apart within the last 128 calls: it sets a limit only if the fastest call that started
beside many others took longer than the slowest that started beside few. A stored baseline latency was rejected, because a slower service would shrink the limit until that baseline was measured again.

On the virtual clock, with eight workers and waits of 30 ms, in scans answered each second:

| Pool | Offered | Declared | Undeclared |
| --- | --- | --- | --- |
| 1 | 200 | 200 | 196 |
| 4 | 700; 900; 2,100 | 700; 900; 1,088 | 700; 900; 1,092 |
| 2; 6; 8; 16 | 400; 1,200; 1,600; 3,200 | All | All |

It was not run on real processes. A scorer that waits on only some rows gets no limit, because its fastest calls never queue.

## Which call has stalled a process

Calls that started within 2 ms of the first were suspected. Suspecting all would send every sound row to isolation, which `answersOtherQueriesWhileOneQueryHarmsEverySharedProcess` rules out.
The process now asks its JVM who owns the lock for which a call waits. A semaphore or a native lock names no owner, so the oldest call and those that compute are suspected then. If that is wrong, the harmful row stalls the standby too.

The change exposed an older fault in `neverBlamesAHealthyRowAmongRandomBadOnes`. A worker that had scored no row blamed the made-up control row for another row's stall, and never tested its scorer again. That row now counts only if it was the only overdue call.

## Which known issues can be avoided

These are arguments, not measurements.

- **Many crashing rows: unavoidable.** A row may be listed as failed only after the scorer has failed on it, and a scorer is a black box, so one row's crash says nothing about the next. A native crash ends its process,
  and a JVM cannot fork. Listing *n* such rows thus takes at least *n* starts, even if one worker's word sufficed. With *p* processes starting at once, each in time *t*, no deadline below *n t / p* can be met.
  Rows that hang with a lock held need a new process each in the same way. Rows that only spin need no start, but each must run until it is overdue, so their number is bounded by the deadline too. Shunt's constant is not the lowest possible.
- **Several harmful queries within one start: unavoidable.** A worker cannot know that a query is harmful before it has run one of its rows. With *k* standbys, *k* + 1 such queries end them all. Keeping one process for proven queries fails, because a screen is new.
  Each further standby only raises *k*, for a copy of the model.
- **A sound row at a crash: fixed.** After a crash, the rows that were running cannot be told apart without running one again, in a process that may die. A started spare would cost a third JVM for each scorer and version.
  Another worker's standby becomes the isolated process instead, at most once a minute. That worker refuses the row's query until it has a standby again, and lends none while the query has a running row there.

**Test.** `BatchScorerTest`, `BlockingScorerTest`, `ScorerExecutorTest`, `ConcurrencyLimitTest`, `StalledProcessTest` and `ProcessSandboxTest`.
