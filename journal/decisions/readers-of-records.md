# Readers of records that neither starve nor disturb

**Problem.** The feed read all groups in rounds and waited for the slowest. A replica ran every repeat of a request, and all its reads took turns. Testers (models) showed that one group without a quorum
cost an archive 30% of a healthy group's records, that 48 partitions got only 503, and that a page grew with the number of groups.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| A failing group | Answer with the last failed fence at once | Not enough: a group that confirms fences and answers no read still delays each page by 2 s |
| | Abandon a group that is slow | It would never finish a read while the others fill the pages |
| | **Each group advances by itself, and a read outlasts its request** | Chosen. The rows before a fence are final, so a finished read is valid for any later request at that position |
| The replica | One queue, in turns | The old design: all reads end late together, and all hold their memory |
| | **A bounded queue for each kind, with 1, 4 and 1 started reads** | Chosen. A request runs once, is cancelled when its coordinator has a quorum, and is refused if it cannot start |
| Statistics | Equal requests share one count | Not built: the replica would send all their pages at once, with over 40 MB each for 200,000 long rule ids |
| | One at a time on a coordinator | Not built: a paused group takes each request's whole deadline, and would starve the next |
| | **One at a time on a replica, and a reservation on the coordinator** | Chosen |

## Measurements

One run each, on 4 cores of a shared machine whose load average was about 60. Every process, including the Python consumers, ran on those cores.

12 groups on 12 intake nodes had 240,000 records each, which is ten minutes at 400 a second. Two nodes were then killed, so four groups had no write quorum. Four connections sent screens with a deadline of 150 ms.

| Consumers over HTTP | Time for the 1,920,000 records of the healthy groups | Responses other than 200 | Screens missed | Slowest screen |
| --- | --- | --- | --- | --- |
| None | | | 0 of 711 | 16 ms |
| 1 | 9.7 s, or 197,000 a second | 0 of 58 | 0 of 689 | 27 ms |
| 48 partitions | 19.3 s, or 99,000 a second | 0 of 569 | 0 of 1,042 | 136 ms |

The brief's 100 groups write 40,000 records a second. At those rates, ten minutes of backlog would take 2.5 and 7 minutes, by calculation. **100 groups were not measured,** and neither were screens at the standard rates:
each station's group needs that station's own process, and the cores did not suffice.

The tester's case of one consumer and 24 groups had 8 to 11% of its screens miss under 0.5.0. It fails above 3%.

| Build | Screens missed while the consumer caught up | Slowest |
| --- | --- | --- |
| The chosen design, first run | 11 of 321, **which fails** | 235 ms |
| The same, second run | 3 of 346 | 180 ms |
| With only 8 reads of a backlog at a time, discarded | 8 of 375 | 232 ms |
| The chosen design, in a copy of the case that has read 8 pages 25 s earlier | 0 of 307 | 81 ms |

In the second run, no collection of the coordinator took over 9 ms. In the second and third, every miss was in the consumer's first second. The guess that a burst of replies caused them was wrong, as the third row shows.
The last row points to code that is not yet compiled, in 27 processes on 4 cores. A node's warm-up reads no feed, and adding that is the next thing to try.

## 100 groups

Real processes on five cores of a shared machine, with a load average of 20 to 140 and others' builds on the same cores: five intake nodes, two coordinators, a worker and a catalog replica, beside the load and the consumers.
The cluster file named 99 stations whose nodes were absent, so the five nodes held 100 busy groups of four replicas, 30 to 103 on each. A real node has four. One further group had lost two of its four members.
Each busy group got 400 records a second, as 1,000 screens a second of 40 scans with deadlines of 150 ms. **That is the standard rate of scans, but not of screens or sweeps,** which five cores cannot carry. Each row is one run, and none is simulated.

| Build | Consumers over HTTP | Records a second | Screens missed meanwhile |
| --- | --- | --- | --- |
| First | None | | 13 of 40,000 |
| First | 48 | 180,000 in tables, falling to 38,000 in segments | 29% in the first 10 s, and then 0.8%. The consumers shared the JVM of the load |
| With a bounded search of extents | 48, on restarted nodes | 210,000 in tables, falling to 25,000 to 35,000 | 9% over 165 s |
| The same, after `renice` of the threads that read and encode, and of the consumers | 48 | Unchanged | 13 of 170,000 |
| With those threads at a low priority | 48, on restarted nodes | 65,000 | 23% in the first 5 s, and then 2% |
| The same | 4 | 195,000. **They caught up from 22 million records, or over nine minutes, in 143 s** | 15 of 143,000 |
| The same | 4 | 160,000, and from 17 million in 145 s | 49 of 180,000 |

No page had a gap, and at most 13 requests of a run were refused, all at its start. A filtered read of the whole feed found 24,000 flagged records in each minute of the initial load, to within 24, as expected. A cursor had at most 928 characters.

**What it showed.**

1. A read visited the extents of 4,096 rows in all groups, on the event loop, for a page that ends after 4 MiB: 55% of an intake node's samples. It now stops at the segments that the page can reach. Its gain in the rate was not isolated.
2. The feed took the CPU time of screens. Its reads now have a thread of their own on a replica, and that and the encoding of HTTP pages run at nice 10. That does not help against a CPU quota.
3. **48 partitions did not catch up,** until [the next change](#48-partitions). Each partition read every block again, and for ten minutes a block has the rows of all the node's groups, before it becomes a table. So five read threads scan 48 times the data of 100 groups.
   A fleet has 100 such threads for the same data, and would catch up by calculation. A cache of each extent's rows could share the work while partitions stay aligned. It was not built, because it would churn an intake node's small heap.

**Wrong guesses.** That the consumers had caught up when their rate fell to that of the writes: they went on reading after the load had stopped. And that the search of extents was the limit.

**Not done.** No simulation, because the simulator charges no time for the bytes of a read, which are the limit. The first seconds of the first read still cost screens on saturated cores, although the warm-up reads the feed.

## 48 partitions

| Option | Verdict, by calculation |
| --- | --- |
| Cache decoded rows | 32 MiB hold 8 s of 100 groups, and partitions are minutes apart |
| Index a whole segment at its first read | A miss reads 4 MiB for one group's few rows, so a cache that is too small is far worse than none |
| Remember each row's position, and read only that | It needs a checksum for each row |
| **Remember the groups and partitions of each block** | Chosen. `PartitionIndex` takes 112 bytes for a block and 4 for a query. A miss reads what was read before, and a hit can only skip a block |

A segment also lists its decision extents by group, so a read no longer visits those of the other groups on the event loop. The two gains were not measured apart.

**Measured** on real processes as above, with two workers: 100 groups on five intake nodes, one more without a write quorum, 1,000 screens a second of 40 scans with deadlines of 150 ms, and 48 consumers over HTTP.
The processes could use all 32 cores of a machine that others kept busy. Each row is one run. A consumer counts as caught up when 20 samples of a page are under 10 s old.

| Backlog | Load average | Records read | Result | Screens missed meanwhile | CPU time of the read threads; intake nodes; coordinators |
| --- | --- | --- | --- | --- | --- |
| 24 million, or ten minutes, in segments | About 100 | 29 million in 240 s | 28 of 48 had caught up when the run ended | 2.8%, and 10% in the 10 s before the consumers started | 211 s; 690 s; 503 s |
| The same, in a new cluster | 63 to 80 | 35.4 million | **All caught up in 281 s**, and half in 200 s | 5.3%, nearly all in bursts after the first 90 s | 233 s; 807 s; 591 s |
| 39 million, the older part in tables | About 50 | 33 million in 90 s, or 370,000 a second | 12 had caught up when the run ended | 348 of 90,000, and none in the 50 s before | 169 s; 404 s; 344 s |

The load alone took 1.2 to 2.1 cores on the intake nodes, and 1.1 to 1.6 on the coordinators, which the CPU times include. The read threads took 5 to 7 µs for a record. No page had a gap, and 4 to 47 requests of a run failed; those that were sampled were 429s.
In the second run the consumers read 36.6 million records by its end, when 36.1 to 36.8 million had been written. Their ids were not compared.

**What it does not show.** The earlier build was not run again on these cores, so its 25,000 to 65,000 records a second are from five. Screens did not keep the standard miss rate, and these runs cannot tell
the consumers' share of that from the machine's other load. With one scan in each screen, a block has more partitions, and fewer are skipped; that was not measured. Rows from before the finalization of 0.6.0 are never skipped.

## A cursor at the limit of members

4,096 members have at most that many groups. A real cluster had 4,096 groups of one replica on two intake nodes, whose other stations had no node. A consumer sent its cursor over HTTP to two coordinators and a gateway in turn, on four busy cores.

| Round, with one new record in each group | Pages | Time | Longest cursor | Missing or repeated records, gaps and errors |
| --- | --- | --- | --- | --- |
| From the start | 15 | 63 s | 2,423 characters | 0 |
| From that cursor | 1 | 2.7 s | 218 characters | 0 |

The positions were close together, and so compressed well. `FeedCursorsTest` bounds the worst case by 190,000 characters, and `DecisionRoutesTest` sends a long cursor over a real socket.
