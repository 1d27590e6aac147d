# Tables: the format of old rows

**Problem.** With three days of one group, 100 million scans and their records take 36 GB in 9,000 segments. A start read all of them, each had extents in memory, a parcel had no index, and a sweep of one station read its neighbors' rows.

| Option | Outcome |
| --- | --- |
| An index at the end of each segment | Not built. A lookup would open 9,000 files |
| A Bloom filter in memory for each segment | Kept for the newest 10 minutes. For all, it would take 150 MB, and its false positives would read 45 segments |
| Index files beside unchanged segments | Not built. Stations stay interleaved, and nothing is compressed |
| Rewriting 64 MiB of segments as one file of the same blocks (chosen) | 589 files. Damage, repair and expiry treat a table as a segment with a range of ids. Segments of every earlier format are compacted alike |

The file's name has its ids, so the state files did not change. Wherever a disk has a table and all its segments, a start deletes the table.
A cursor into a replaced segment continues at the table's start, which repeats rows, as an evicted cache already did.

A start trusts a table's summary, so it no longer finds damage to old rows. A read or the scrubber does, and the scrubber takes five hours for 589 tables. That broke P8, and from 0.6.0 [a start verifies them in the background](../bugs/ready-node-has-unverified-tables.md). A table that has been damaged is loaded from its rows from then on.

## Compression

Blocks of 64 KiB with `peak-cell`'s scans, whose rows have 184 bytes, 16 of them a hash. Two runs on a shared machine.

| Library | Ratio | Compression, ns for each row | Decompression |
| --- | --- | --- | --- |
| LZ4, native (chosen) | 1.91 | 320 to 440 | 51 to 64 |
| LZ4, in Java | 1.89 | 780 to 930 | 250 to 350 |
| Zstandard, level 1 | 2.25 | 520 to 680 | 210 to 230 |
| Deflate, level 1 | 2.22 | 2,100 to 2,400 | 620 to 640 |

A recall should read a row in 333 ns, of which Zstandard would take two thirds to save 15% of the disk.

Encoding a table takes 0.9 to 1.2 µs for each scan with its record, on each replica, without the I/O. That is about 4 µs for each scan in a steady state. **No benchmark shorter than 10 minutes includes it.**

## Figures

100 million scans with their records were generated directly as tables, of one station. Four replicas shared the files through hard links, with one coordinator, on three cores of a shared machine. There was no other load, and one run of each.

| Measurement | Result |
| --- | --- |
| Disk | 17 GiB, from 34 |
| Parcel lookup over HTTP, 200 parcels, page cache warm | p50 19 ms, maximum 29 ms. The first took 145 ms |
| The same, 15 parcels, with the files evicted from the page cache before each | p50 88 ms, maximum 115 ms |
| From `cluster up` until a killed replica is ready, files evicted | 2.9 s |
| Live heap of a replica; RSS | 49 MB; 204 MiB |
| Sweep of a station without rows, over all three days | 11 ms |
| Recall of 15 million rows | 0.54 to 0.64 million rows for each CPU second, as before |

A lookup reads a page of every table, so for seven days expect 2.3 times as long. Larger tables would reduce that.

Later runs on the same data, at a load average of 24 on the machine:

| Change | Result |
| --- | --- |
| Eight threads prefetch the index pages if the first is not cached | Evicted files: p50 88 to 59 ms, maximum 115 to 88 ms. Cached, beside a recall job: 24 and 55 ms |
| C2 may compile the block reader, HS codes and `RecallScan` after the warm-up, together with the cache of HS codes | A job with 1% hits: 0.47 to 0.54 million rows for each CPU second, which is within the noise |
| The client decodes a page of the feed in parallel | 177,000 records a second before and after. Not committed |

**A recall's roofline.** Outside a node, with C2 for all code, a row takes 450 ns: reading 6%, LZ4 14%, parsing 15%, the trigram filter 17%, codes and countries 19%, and the rest for keys and the search.
So this format allows about 2.2 million rows a CPU second, and 333 ns needs columns, or a filter for each block. Tables store rows, so the delta's filter cannot be pushed further down.

[Columns](table-columns.md) followed from that.

## The digests of each second

26 MB of that heap were the digests of each second, which grow with the retention although not with the rate.

| Option | Outcome |
| --- | --- |
| Keeping only the sums of 64 seconds, and reading the rest from a table's summary | Not built. Merges, the splitting of slices and their digests would all have to wait for the disk |
| Packing each idle run of 64 seconds into one array (chosen) | 2.1 MiB for each day and group, from 8.6, with seven days of buckets alone in a heap. It still grows with the retention |

## A station's recent rows

Until a segment is compacted, a sweep of one station reads each part of 64 KiB that has one of its rows, and so its neighbors' rows too. That is at most about 128 KiB for each row that it returns, and nothing for a station without rows.
Clustering a commit by station was not built: at 400 scans/s a commit has one or two rows, so the stations still share each page of the disk. Compacting sooner would add its CPU time to rows that a short retention never needs.

## Lookups under a CPU limit

With half a core for each replica and no table in the page cache, a lookup took 108 ms at p50 and 186 ms at p99 on an idle machine. It opened each table twice, once to prefetch a page and once to read it, and compared all 677 entries of the page.
It now keeps the prefetched page, and bisects it. On three busy cores, one run each, p50 fell from 106 to 73 ms, and p99 from 194 to 186 ms. The time still grows with the number of tables.

## Rollback

`TableRollbackIT` lets a node of 0.5.0 compact segments at cluster version 5. The real 0.4.0, as the only replica, then returns every scan and record of that table. It passed before columns were added, and after.
