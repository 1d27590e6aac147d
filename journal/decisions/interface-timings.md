# Time through each interface

## Problem

A slow interface can hide a fast engine. `InterfaceBenchmark` runs each operation through the Java client, HTTP and
`bin/shunt` alternately, with new data each time, on 4 intake nodes, 2 rule workers, 1 coordinator and 3 catalog replicas
with no stand-in cost. Its command is in docs/benchmarking.md.

## First run

On 32 shared vCPUs at a load average of 30 to 56 from other work, so these are upper bounds. The nodes had no warm-up,
and the command line had no class cache. Each cell is the median and the worst of five runs, in ms.

| Operation | Java | HTTP | Command line |
| --- | --- | --- | --- |
| Screen 1 scan | 9.2 (11) | 14 (14) | 1,487 (1,577) |
| Screen 10,000 | 127 (174) | 239 (255) | 1,784 (1,833) |
| Store 1 | 7.3 (14) | 13 (23) | No command |
| Store 10,000 | 89 (105) | 141 (153) | No command |
| Sweep 100 rows | 11 (21) | 14 (31) | 1,557 (2,046) |
| Change 20 rules | 53 (68) | 57 (78) | 1,776 (2,069) |
| Read 20 rules | 9.2 (16) | 13 (43) | 1,992 (22,537, which included a rebuild of the jar) |

That run was stopped after five minutes, during the sweeps of 1,000,000 rows. The large cases were then timed over HTTP
alone, on other clusters and at a load average of up to 100:

| Operation | HTTP |
| --- | --- |
| Sweep 1,000,000 rows, listing none | 6.6 s, one run |
| Sweep 1,000,000 rows, listing all (154 MB) | 8.1 and 9.2 s, of which 0.9 and 1.1 s after the first byte |
| Change 200,000 rules, with a 512 MiB heap | 7.0, 7.2 and 7.6 s |

## Gaps, worst first

1. **A large sweep is bound by the coordinator, in every interface.** For 1,000,000 rows it used 5.4 CPU seconds, against
   about 1 on each worker. Young collections took 1.5 s of that, and its longest event loop cycle was 98 ms.
   [roofline.md](roofline.md) has the fix.
2. **The command line took about 1.5 s, whatever the input.** That is the start of a JVM and the loading of Netty and
   protobuf. `bin/shunt` has since begun to use the nodes' class cache.
3. **HTTP adds 3 to 6 ms to a small request and 5 to 11 µs to each scan of a large one.** That includes the JDK's HTTP client,
   and for a screen the JSON of the rows, which the Java run does not read. It was not broken down further.

## On an idle machine

The last section has the table. Small requests fell from 9 to 6 ms through Java, and the command line from 1.5 to 0.9 s, of which
`shunt --version` alone takes 0.86 s.

The worst gap was `rules import`: 4.36 s (worst 4.64) for 20,000 modified rules, against 0.77 s through Java. To detect a stale file, it
compares the file with the active version and with the one before. That read replayed the catalog's whole history, and each comparison
created 32 streams for each modified rule. A replica now keeps its table's predecessor, and equal fields are skipped. Together that gives
2.82 s (worst 2.83), three runs each, not alternating.

## Rows over HTTP, and bulk writes

Three runs, which did not alternate; other builds ran beside them. Cells are the median and the worst of three, in ms.

| Operation | 7e60c12 | 007eea2 | 1bc6007, stopped after 50 s |
| --- | --- | --- | --- |
| Sweep 1,000,000 rows, Java | 2,293 (3,639) | 2,690 (2,780) | |
| The same, HTTP | 4,859 (5,504) | 3,892 (3,927) | |
| Screen 10,000, HTTP | 135 (168) | 187 (229) | 121 (172) |
| Store 10,000, Java | 47 (54) | 59 (69) | 48 (54) |
| Screen 1, command line | 1,233 (1,265) | 716 (764) | 599 (603) |

- **HTTP took 2.6 s more than Java for 1,000,000 rows, and now takes 1.2 s more.** Of the I/O threads' samples, 65% wrote a row's JSON,
  24% decoded the row, and `RowKey.toString` alone had 18%. `RowTranscoder` copies a row from its wire form to JSON without a string.
  Rows with escapes, text outside ASCII or a scan, and the merged rows of a gateway's split sweep, still take the general path.
- **[Pacing by bytes](scan-commit.md#pacing-by-bytes) probably slowed bulk writes**, whose messages overlap one another and so count as
  concurrent. Full messages are exempt since 1bc6007. Unrelated operations were up to a quarter faster in that run too, so this is not proven.
- **The command line had not regressed at 7e60c12.** The benchmark's nodes ran from another jar, so in a fresh checkout nothing recorded the
  class cache of `bin/shunt`. The documented command now uses one jar.
- **Wrong guess: that relocating the class cache dominates the start.** `shunt --version` took 0.60 to 0.74 s by default, 0.61 to 0.69 s with
  `-XX:ArchiveRelocationMode=0`, and 0.58 to 0.63 s with `-XX:-AOTReplayTraining` as well, in three alternating runs. Neither was kept.

Still open: the command line on large inputs. Of the samples of an import of 200,000 rules, 34% read and validate the file, 31% compare it
with two versions, and 10% decode those. Half of an export's are in `CellText.format`.

`RowTranscoder` has since moved onto the decision log's `JsonBuffer`, whose routines it had repeated. It therefore copies text outside ASCII too. The timings above were not repeated.

## Figures of the first release

Commit 007eea2, on a virtual machine with 32 AMD EPYC vCPUs, of which builds shared 8. The cluster has 4 intake nodes, 2 rule workers,
1 coordinator, 3 catalog replicas and no stand-in cost. Cells give the median and the worst of three runs in ms.

| Operation | Java | HTTP | Command line |
| --- | --- | --- | --- |
| Screen 1 scan | 4.5 (4.8) | 7.3 (7.7) | 716 (764) |
| Screen 10,000 (commit 1bc6007) | 97 (106) | 121 (172) | 765 (835) |
| Store 1 | 3.1 (3.7) | 5.8 (5.9) | No command |
| Store 10,000 (commit 1bc6007) | 48 (54) | 72 (88) | No command |
| Sweep and list 100 rows | 6.2 (6.4) | 7.4 (7.8) | 725 (766) |
| Sweep and list 1,000,000 | 2,690 (2,780) | 3,892 (3,927) | 6,969 (7,840) |
| Change or import 20 rules | 26 (30) | 30 (32) | 895 (956) |
| The same, 20,000 | 457 (548) | 527 (565) | 2,012 (2,060) |
| The same, 200,000 | 2,924 (3,472) | 3,300 (3,322) | 8,338 (10,230) |
| Read or export 20 rules | 4.5 (4.9) | 6.7 (7.7) | 778 (880) |
| The same, 20,000 | 21 (22) | 42 (43) | 956 (1,082) |
| The same, 200,000 | 149 (161) | 341 (377) | 2,431 (2,630) |

`shunt --version` takes 0.60 to 0.74 s, and `shunt cluster up` has its 14 nodes ready in 9.7 s (three runs each).

## Release 0.4.0, and the gateway

`InterfaceBenchmark` ran on five cores of a shared machine, so its ten nodes had only the C1 compiler. These figures cannot be compared with those above.

| Operation, median (worst) of three, ms | Java | HTTP | Command line |
| --- | --- | --- | --- |
| Screen 1 | 5.9 (7.4) | 9.5 (11) | 755 (818) |
| Screen 10,000 | 150 (167) | 262 (268) | 926 (954) |
| Store 10,000 | 57 (68) | 113 (134) | No command |
| Sweep and list 100 | 5.5 (5.8) | 5.6 (5.7) | 576 (625) |
| Sweep and list 1,000,000 | 9,937 (10,787) | 11,532 (11,774) | 12,156 (14,381) |
| Change 20,000 rules | 597 (641) | 704 (1,003) | 2,202 (2,358) |

An import of 200,000 rules then exceeded its deadline of 60 s, while a second cluster was overloading the same cores. It was not repeated.

The large sweep was the worst gap. With C2 it took 7.2 and 8.1 s over HTTP, bound by cache misses on the coordinator, and [now takes](engine-overhead.md#with-reuse-and-replicated-decisions) 6.1 and 6.7 s at a load average of 44.
**Open:** the replicas spent 10 to 13 CPU seconds on it, mostly to count its rows for the row limit. All rows had the same second, and each key partition of a second reads all of it.

A script alternated between a coordinator and a newly started gateway, on shapes that nothing was tuned for. Cells are the median (worst) in ms.

| Screen | Runs | Coordinator | Gateway |
| --- | --- | --- | --- |
| 1 scan | 40 | 4.3 (11) | 7.3 (15) |
| 300 scans | 8 | 11 (13) | 19 (33) |
| 300 with Cyrillic and Han text | 8 | 13 (22) | 23 (29) |
| 300 with descriptions of 1,900 characters | 8 | 18 (26) | 37 (50) |
| 50,000 scans | 3 | 763 (834) | 478 (774) |
