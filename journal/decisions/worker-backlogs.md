# Backlogs on shared workers

## Problem

On real processes, `overload` answered 75% of its join capacity, and 91 of its sweeps timed out after most of their joins. The simulator shows the same with `--costs high`.
There each worker serves seven shards. With four, the answered share rose from 74 to 87%, so the cause was in the sharing.

A trace of admission then showed two errors. It never assumed less than an eighth of the workers, which is what a worker reserves for the sweeps of *all* its shards, and the true share was 0.055.
And a shard whose backlog looked short at that share took no sample, and assumed a third. Some shards therefore refused nothing, while another refused half of the sweeps.

## Changes

All rows are simulated with `--costs high` and without reuse. *Overload* is 6 s of that workload's burst, and its cells are the answered share of the join capacity. One seed each, unless two figures are given.
*Fifth* is a fifth of `larkspur-peak` with a slow rack, and with streams as skewed for its 10 shards as the fleet's are for 50. *Cell* is `peak-cell` at 6,650 scans/s with a slow rack, a round trip of 4 ms and 235 µs for each exchange.

| Change | Run | Before | After |
| --- | --- | --- | --- |
| A shard with over 1.2 times its fair share borrows busy workers too | Overload | 74% | 77% |
| | Fifth at 13,300 scans/s: sweeps missed of 1,222, in three variants | 9, 7, 2 | 5, 2, 0 |
| | Fifth at 32,000 with reuse and calibrated costs: the slowest sweep at a scorer activation | 255 ms | 156 ms |
| Replies report the worker's backlog, by which batches choose | Overload | 76% | 83% |
| | Fifth at 13,600: sweeps missed of 2,417, two seeds | 48 | 31 |
| The least share is divided among a worker's shards | Overload | 83% | 79%, which is noise |
| A shard also counts the sweeps that others shed | Overload | 79% | 83% |
| In lasting overload, a short backlog is a sample too | Overload | 83% | 87% |
| All of these, as committed | Overload, two seeds | 74% | 85, 85% |
| Sweeps fill five eighths of their timeout in overload, instead of three | Overload with 185 µs for each exchange, two seeds | 83, 82% | 87, 86% |
| Full batches behind a backlog | Cell: sweeps missed of 2,417; their p50 | 40; 222 ms | 25; 200 ms |

The hottest of 8,000 streams alone has the load of one of 50 shards. Such a shard could not borrow when it most needed to, because it took only workers with idle time.

## Real processes

| Run on 32 cores, one each | Before | With the first six changes |
| --- | --- | --- |
| `overload`: answered share of the join capacity; timeouts of sweeps | 75%; 91 | 83%; at most 12 |
| Its screens missed | 329 | 1,996, all in the burst's first second and mostly waiting for a pin. The cause is not known |
| `peak-cell` at 6,600: sweeps missed | 13.5% in 66 s | 7.5% in 45 s |

A second run of `overload` answered 80%, and again missed 1,644 screens in the burst's first second, where the one earlier run had missed 34. **That may be a regression,** from these changes or from others of the same time.
The simulator does not show it. Nor did two such steps on 13 real processes, although that run, on a crowded machine, missed 760 screens four seconds after the second step. The last two changes of the table have no full-size run.

The simulator misses no sweep of that cell. The real nodes leave only 3 to 5 of the machine's 32 processors idle, and most seconds with missed sweeps also miss screens, so the host is the likely limit.
Three workers on five otherwise idle cores used 100% of their quota in overload, 7% of it in the engine: 345 µs for each batch of eight rows.

## What failed

| Attempt | Result |
| --- | --- |
| Workers run sweeps' batches more nearly in order of arrival | Overload: 71 and 74% against 74. Fifth: 7 and 9 against 2 |
| No batch for a worker whose backlog exceeds 5 to 15 ms | Overload: 84% against 76 by itself, but 87 against 87 with the other changes |
| A window of 2.4 batches | Overload: 78 to 86% against 77 to 87 |
| Any cancelled part counts as shed | Fifth: 55 against 31, because a coordinator's pause cancels many. The root now says why it cancels |
| Admission assumes 60% of the workers until four sweeps are shed | Fifth: 48 against 55, and 57 against 46 with the next row |
| Borrowing a busy worker whose backlog is short | Fifth: 46 against 55, and 57 against 48 with the row above |
| Shedding the youngest sweep first; shedding running sweeps later; a limit that falls four times as fast | Cell at 7,200 and 125 µs: 72, 87 and 94 against 76. An ideal queue misses 54 |
| Full batches in lasting overload too | The same answered share, and screens' p99 of 111 to 123 ms against 104 to 109 |
| Batches of 25 ms behind a backlog | Cell: 31 against 25 |

None of these was committed.
