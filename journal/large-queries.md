# Large queries beside screens

**Problem.** A sweep of 2 million rows cost screens their deadlines, one past the limit was refused after 6.5 s, and 5,000 scans that each
match 20,000 rules were refused after 14 s while half of the other screens failed.

All runs used 4 intake nodes, 3 rule workers and one 2-core coordinator, no stand-in cost, and 200 screens/s with a deadline of 150 ms, on a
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

With 64 MiB, the sweep took 15 and 18 s instead of 8 s, but 7.6 and 7.8 s in two runs on earlier builds; the cause is unknown. A closed loop of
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
