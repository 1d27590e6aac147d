# Large queries beside screens

**Problem.** A sweep of 2 million rows cost screens their deadlines, one past the limit was refused after 6.5 s, and 5,000 scans that each
match 20,000 rules were refused after 14 s while half of the other screens failed.

The [last section](#on-quiet-machines) has the present design. The runs before it used 4 intake nodes, 3 rule workers and one 2-core coordinator, no stand-in cost, and 200 screens/s with a deadline of 150 ms, on a
machine at a load average of 35 to 75. The variants did not alternate, and each figure is one run.

## Collector pauses

A sweep retains its rows, so each young collection promotes about a third of the young generation.

| Variant | Young pauses | Screens that missed |
| --- | --- | --- |
| Young generation of 256 MiB | 230 to 314 ms | 17.6% |
| The same, with payloads and scores in shared blocks: one object for a row instead of four | 140 to 326 ms | 13.0% |
| 256 MiB, with 1.5 GiB of heap touched at the start | 56 to 86 ms | Not comparable: a second coordinator took the screens |
| 64 MiB | Up to about 100 ms | 0.29% and 0.06% |
| 64 MiB, with the shared blocks | Up to 103 ms | None of 1,757 |

The guess was that the number of objects decides the pause. Most of it is the first touch of new old-generation pages, so the promoted bytes
decide it, and the shared blocks were not kept. Touching the heap in advance would make every coordinator's resident memory that large.

With 64 MiB, the sweep took 15 and 18 s instead of 8 s, but 7.6 and 7.8 s in two runs on earlier builds; the cause was found later. A closed loop of
single-scan screens gave 14,700 (first run, cold), 35,000 and 38,500 a second, against 35,600, 34,200 and 35,700 with 256 MiB.

Two changes were not measured by themselves. The row index is split into tables that grow at different times. The periodic full collection is
skipped while queries hold many rows, which let the heap reach 2.4 GiB over two consecutive sweeps.

## The row limit

After half a second, a sweep's root has the replicas count its rows, with its filter. A sweep of 2.6 million rows is refused after 0.9 to 1.1 s,
or 1.2 to 1.3 s with a filter. The digests of pages and of the index would be cheaper, but they ignore the filter and can count a resent row
twice, so they could refuse a legal sweep.

## Many matches

| Variant | 413 after | Screens that missed |
| --- | --- | --- |
| A limit of 10 million matches, shared rule ids, and join blocks that end early (two coordinators) | 2.3 and 2.8 s | 0.7% and 4.5% |
| The same, with at most about 40,000 rule ids in a task's output | 1.1, 1.7 and 2.2 s | 0%, 1.5% and 1.7% |

## On quiet machines

One eight-core machine with `cgroup` limits: a coordinator of one core, 4 intake nodes and 3 rule workers of half a core, and 500 screens a second.
Rows marked with a † are from the five machines of [recall.md](recall.md#verification), with 1,000 screens a second.

| Symptom | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| Screens miss beside a sweep | Each young collection promoted 16 MiB of rows. Their 600 MiB of garbage later caused a full collection of 462 ms | Joined rows, their index and result pages are in native memory. A part holds 8,192 unfinished rows instead of 32,768, so they die young | Pauses of 40 to 107 ms | Mostly 3 to 8 ms, and 25 ms at most |
| A sweep takes 15 to 18 s | Cheap rows fill a batch's 512 rows long before its 15 ms, so the scheduler kept waiting for more: one batch every 4 ms | A full batch leaves at once | 11 to 19 s, with idle processors | 7 to 12 s †, with the coordinator 80% busy |
| A `where` of 9,000 names takes 18 s | Every page's request carried it, and the replica parsed it | Later pages name it by an id | 18.3 s | 5.6 s |
| 29 screens miss at the end of the first sweep | Probably cold code, which aggregated 32,768 rows in one step | 2,048 rows | 29 | None since |
| 450 scans with 9 million matches: up to 36% of screens miss | Result pages of 1 MiB, a protobuf map update for each match, and a JSON generator for each logged rule id | Pages of 128 KiB, a plain map, and a fast path for quoting | 4 to 1,731 missed | 0 to 163 † |
| 5,000 such scans | Guess: decoding the rule ids on the coordinator | Equal matches are decoded once, and an output ends at 10,000 ids | 3 to 194 missed † | **No gain:** 32 to 424 †, with a quarter less CPU on the coordinator |
| The same | Traces showed small screens in tasks of 80 ms: their batches were filled with the large request's rows. Those cost 5,000 times their estimate, so every worker also seemed slow | A batch takes no much less urgent rows, and the time of many matches counts as work. Not measured separately | 117 and 138 missed † | None † |

Commit 944e05c †, one after another on one cluster:

| Query | Time, s | Screens missed | Their p99, ms |
| --- | --- | --- | --- |
| None | | 0 of 6,447 | 25 |
| 5,000 scans that each match 20,000 rules: 413 | 1.7, 1.3, 1.4 | 0 of 8,969 | 74 to 82 |
| 450 such scans, answered | 2.7, 2.1 | 0 of 7,660 | 83, 99 |
| Sweep of 2 million rows | 10.3, 11.6, 11.0 | 0 of 37,560 | 46 to 56 |
| The same listing every row, through Java and HTTP | 9.2, 13.5 | 0 of 25,766 | 46, 43 |
| The same with a `where` of 9,000 names | 5.2 | 0 of 6,714, and none unstored | 36 |
| Sweep of 2.6 million rows: 413 | 1.1 | 0 of 2,565 | 62 |

On a shared machine, windows of 2.3, 4.7, 9.3 and 23 hours at 40 rows/s took 0.4 to 0.5, 0.7 to 1.0, 1.1 to 1.7 and 3.2 to 3.9 s. Repairing 5,000 rows among
14 million read under 0.08 GB on all four nodes, beyond the 2.6 GB that a start verifies.

### Limits

- The archive is freed when its part ends. Result pages are direct buffers, because the decision log and HTTP responses outlive the query, so only a
  collection frees them. The coordinator above reached 1.3 GiB, against 3 GiB before. Reaching the limit of direct memory forces a full collection; that was not run.
- A sweep still leaves about 35 MiB in the old generation, so a full collection follows every few large sweeps. None fell into these runs.
- A sweep in which all 2 million rows are flagged, and rows with many matches that all differ, were not measured.
- A large screen becomes as urgent as the small ones after 15% of its deadline. The requests above had 30 s, and ended before that.
