# CPU time for each scan, with the second engine

**Problem.** `engine-overhead` may take 25 µs for each scan, and half of what the gRPC stack takes. The rebuilt engine had not been measured.
**Neither is met, and the engine costs more than the release.**

## Figures

An idle virtual machine with 32 vCPUs ran them alternately at 160,000 scans/s, for 15 s after 30 s of warm-up (the gRPC stack: 20 s, with
[its cheapest settings](peer-stack.md#choice)). A time limit ended most runs while their answers were being checked. The figures marked * are
therefore from the progress lines of the last 10 s, and those runs are unchecked.

| | Cluster, µs for each scan | Load generator with its clients | Queries that failed in the last 5 s, of 400,000 |
| --- | --- | --- | --- |
| d38593a | 24.4*, 24.7, 24.9 | 33*, 32.5, 33.6 | 0, 0, 0 |
| 686e210 | 36* (the host delayed its vCPUs), 32.5*, 31.9* | 34*, 34*, 33* | 1, 2,648, 3,164 |
| gRPC stack | 49*, 52*, 53.0 | 31*, 32*, 30.8 | 4, 0, at most 1 |

That is 1.6 times the gRPC stack. The same release had measured 31 µs on other machines, so compare only within this table.
The failures at this rate were not traced. On a busy machine, most misses were in the coordinators' queues.

## Changes

All were found on a machine with a load average of 25 to 60, where whole runs differ by 10%, so most gains are shares of profiles.

| Change | Gain by itself |
| --- | --- |
| A young generation of 256 MiB again for a coordinator with more than one core | Collections: 5.5 to 1.4 µs. Screens missed: 21% to 1.4%. One run each; in the second, the other roles had that size too. A large sweep beside screens, for which [64 MiB](large-queries.md) was chosen, was not repeated; its rows have since left the heap |
| The decision log's checksums use no strings and reuse their buffer; a sweep's records decode only flagged rows | That thread: 1.3 to 0.8 µs. Its buffers were about a fifth of the coordinator's allocation |
| Fewer lambdas, identity hashes and ticks for each screen | They were about 14% of the loop's samples, and have left the top of its profile. The loop's total did not measurably change |

`-XX:PerMethodTrapLimit=0` also disables C2's intrinsics for allocation, so each capturing lambda and each growth of an object array calls into
the JVM. Such calls were a tenth of the loop's samples. With the default limits the loop took 12.6 µs instead of 14.4 in one noisy pair, and the compilers
4.1 instead of 3.0. The flag stays, for [its effect on rule changes](jvm-warm-up.md).

## What is left

| Thread | µs for each scan, on the busy machine |
| --- | --- |
| Coordinator loops | 12.5 to 14 |
| Intake nodes | 6.5 to 8.5 |
| Rule workers | 5 to 6 |
| Compilers | 3 to 3.6 |
| Catalog, decision log, the coordinators' collections | 2.3 |

The loop's profile is flat, and led by the first touch of a screen's objects at each of its events. The coordinator allocated about 10 KB for each scan before these changes.
The first engine gave [the screens of a batch one plan and task](roofline.md#shared-screens), which saved 6 µs. One `RowPipeline` for the
screens of a flush would be the same step here. It was not built.

## The rule index

JMH at 20,000 rules, in seven alternating rounds on a four-core virtual machine. Cells are the median and range, in µs.

| | d38593a | With the wider matching |
| --- | --- | --- |
| `matchParsed` | 0.43 (0.30 to 0.45) | 0.44 (0.39 to 0.51) |
| `matchEncoded` | 0.50 (0.39 to 0.57) | 0.51 (0.47 to 0.67) |

Five earlier rounds gave medians of 0.39 against 0.40, and 0.45 against 0.50. The means of the seven are 10% higher, which this machine's noise can
neither confirm nor exclude. Nothing was changed.
