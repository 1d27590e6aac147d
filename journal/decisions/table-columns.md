# Columns in tables

**Problem.** A recall job should read 3 million rows for each CPU second, which is 333 ns a row. On a busy machine it took 1,100 ns for a change of 20 rules. A profile gave:

| Part | ns for each row |
| --- | --- |
| Trigram filter; codes and countries; the rest of the matcher | 160; 140; 180 |
| Parsing | 130 |
| LZ4; reading | 70; 65 |
| Set of keys | 35 |
| The event loop, for about four pages and two tasks of each slice | 140 |
| Row headers, calls, compiler | 180 |

One replica already listed a slice, and the others confirmed it from their index. Only candidates were scored.

| Option | Outcome |
| --- | --- |
| Rows, with a memo of each field's value | Not built. LZ4, parsing, keys and the event loop alone exceed the budget |
| A second, smaller copy for recalls beside the rows | Not built. It needs no new format number, but a block of 350 rows nearly always has a candidate, so both would be read |
| A dictionary for each table | Not built. Its slices go to four replicas, each of which would test all of it |
| A dictionary for each field in a block of 2,048 scans (chosen) | Blocks stay independent, so damage, repair and cursors did not change |

The encoder decodes each block and compares it with its rows. If they differ, it writes rows. So the format need not hold rare scans, and a bug in it cannot change one.
0.4.0 would skip a block of an unknown type without an error. Columns therefore wait until the state files have format 4, which it refuses.

## The filter

Each rule gets one of 63 bits, and shares it only with rules that test the same fields. A value's mask has the bits that it may satisfy, and a row passes if its masks intersect.
The matcher itself computes a mask, from a scan with that one field, and tests each row that passes. So the filter has no matching rules of its own, apart from skipping what the trigram filter rejects.

## Changes

15 million scans in the page cache, four replicas of half a core without a limit, on three cores of a machine with a load average of 35 to 75. Noise is about 20%. Every build listed the same number of rows: 0.34% for 20 rules, and 1% for 20,000.
The first job of a process also pays 5 to 6 CPU seconds in all for compilation, and is omitted.

| Change | Rules | Million rows for each CPU second of the replicas |
| --- | --- | --- |
| None | 20 | 0.91 |
| Columns, with a memo for every code ("Store the scans of tables by column…") | 20 | 1.34, 1.36 |
| No memo for regular codes; bitmaps for repeated keys ("Parse regular codes…"). The profile gave them about 200 and 30 ns | 20 | 2.3, 2.5, 3.3; later 2.2, 2.4, 2.8 |
| None: the coordinator filtered, with 35 CPU seconds and a full core | 20,000 | 0.49 |
| The replicas filter a job's large delta. The coordinator takes 7 CPU seconds | 20,000 | 0.64 |
| Two slots for each key, since the table of one was so full that it passed many rows | 20,000 | 0.85 |

**Wrong guess: a lookup is cheaper than parsing.** There are about 100,000 HS codes, so the memo missed the core's cache three times for each, and took a third of the profile. It now holds only irregular codes and text that is not ASCII.

On an idle machine, with 100 million scans that the page cache lacked and `cgroup` limits, the first job read **2.45 million** rows a CPU second for 20 rules, and 0.95 million for 20,000. That is still short of the target.
No screen of 38,500 missed in that run. On three busy cores, the same run gave 2.12 and 0.84 million, and no miss of 46,500. A repeat there gave 1.84 and 0.72 million, and missed 13 of 31,858 screens beside the first job; those were not traced. A small run there without limits and with a short warm-up missed 23 of 2,984 screens beside its first job.

The last profile had the event loop at 20%, the trigram filter at 16%, LZ4 and reading at 8% each, and the compiler at 7%. Untried: larger slices, which would halve the first but discard more at the end of a step; one pass of the trigram filter
over a whole dictionary; adjacent blocks in one read; and sending a large delta once instead of with each slice.

## Cost

One table of 170,000 scans with their records, outside a node, three alternating runs.

| For each scan | Rows | Columns |
| --- | --- | --- |
| Bytes of the scan | 90 | 72 |
| Encoding with its record, ns | 940 to 1,100 | 1,330 to 1,630 |
| Decoding to a row, as a sweep or a copy does, ns | 66 to 85 | 132 to 185 |

On real processes, jobs listed the same rows of 800,000 stored scans before and after a replica had compacted about half of them.
A second with very many rows is still read once for each of its slices.
