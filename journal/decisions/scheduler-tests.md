# Tests of scheduler mechanisms

## Problem

Six mechanisms of commit d38593a could be disabled together without failing a test. The engine was about to be replaced, so new tests could use none of its classes.

## What failed

The first attempt compared the reports of small simulated workloads with and without each mechanism, on three seeds. Only shedding showed clearly.

| Disabled | Effect on reports |
| --- | --- |
| Random sampling | p99 **fell** from 112 to 104 ms with 12 coordinators, and replans by two thirds |
| The preemption cost | None beyond the spread of the seeds |
| Keeping both attempts | Misses **fell** from about 120 to 95 of 800 with flapping workers, and rose from 8 to 10 with costly rows |
| Raised cost ratios | p99 rose from about 236 to 279 ms in one workload, and was unchanged in another |

## Choice

`SchedulerBehaviorTest` sends scripted queries into a simulated cluster, and reads their `explain` output or the report. The same file passes on both engines,
and each mutation below fails its test. That shows that a mechanism acts, and not that it lowers the miss rate.

| Behavior | Mutation of 104ecf8 | Mutation of 12346a8 |
| --- | --- | --- |
| Excess screens are refused | No limit for screens in `Admission`: 23% of the capacity is answered instead of 81% | No `checkQueue`: 0.3% instead of 96% |
| Coordinators do not all choose the fastest worker | All nodes are candidates: it gets 30 of 30 screens instead of 2 | No limit on the sample: 15 instead of 6 |
| A screen avoids a worker that runs a sweep | No preemption cost: 6 of 15 share it instead of 0 | The finish time ignores other tasks: 15 instead of 0 |
| The original attempt can win | It ends when it is duplicated: 0 of 15 win instead of 13 | A replaced task is obsolete: 0 instead of 15 |
| Sweeps stay in their queues in congestion | No hold: 1,750 replans instead of 637 | No window and no budget for duplicates: 4,086 instead of 255. Removing only the budget changed nothing |
| Stalled rows are planned as costlier | No raised ratio: 0 of 15 instead of 7 | A move does not halve the batch: 2 instead of 12 |
