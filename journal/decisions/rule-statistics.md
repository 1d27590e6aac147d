# Rule statistics

**Problem.** Analysts need the distinct screened scans of each rule over a day. A screen must do no more work for that, and a scan is recorded again by each resend, each replica, and sometimes a second group.

## Where the counts come from

| Option | Outcome |
| --- | --- |
| Counters in the coordinators | Not built. They count a resend twice, and a restart loses them |
| Read the decision records for each request | The fallback. 0.1 µs for a record without a match and 1.5 µs for one with, after decompression |
| A cache of each table's matches in memory | Not built for tables: the first request after a start would read everything. Sealed segments have one |
| **The matches in each table's summary** | Chosen. 38 KB for a table at a match rate of 1%, and 93 ns for each record when the table is written. 0.4.0 ignores the field, so the format and a rollback are unaffected |

Beyond 512 KiB a summary omits them, because a start reads every summary.

## Counting distinct scans across replicas and groups

| Option | Outcome |
| --- | --- |
| Send every scan's key | Not built. A day at 160,000 scans/s has 138 million matches |
| Add each group's count | Not built. A screen's records go to the group of its first scan, or to any during a failure, so resends would count twice |
| HyperLogLog | Not built. Small counts, which are most, would be estimates |
| **Each replica's exact count, and the keys below a threshold** | Chosen. The coordinator multiplies the sum of the counts by the share of distinct keys in the samples |

Small inputs keep all keys, and are exact. A sampled count errs only in its overlap: with equal replicas and disjoint groups, that share is exactly a half.

The span is that of the screen. By `scanned_at`, minutes would add up without keys, but a new rule's matches on old scans would appear before the rule existed.

## Measurements

One group's tables were generated with 20,000 rules of skewed frequency, and read by a replica's code in one process, from the page cache, on a busy machine. No cluster ran.

| Input | Replica, four reads | Page | Wrong counts |
| --- | --- | --- | --- |
| A day: 33 million records in 196 tables, 329,000 matches | 576, 247, 204, 181 ms | 0.6 MB | 0 of 18,799 |
| 3.4 million records, of which half match, so without summaries | 2.3 to 3.2 s | 0.7 MB | 0 of 19,998 |

A cluster of eight processes on three cores then screened 1,688,000 scans of four stations through two coordinators, and a quarter as many again as resends. 30% matched, all still in segments.
Three HTTP requests took 2.8 to 3.1 s, and both counts of about 338,000 were exact. After two replicas and a coordinator were killed, the counts were the same, with a gap for that coordinator.

The first version merged the pages on the coordinator's event loop, which took 17 to 38 ms for one group. Pages now stay encoded until an executor merges them.
