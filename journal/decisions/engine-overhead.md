# CPU time for each scan, with the second engine

**Problem.** `engine-overhead` may take 25 µs for each scan, and half of what the gRPC stack takes. At 160,000 scans/s, 686e210 took 32 to 36 µs where the
release d38593a took 24.4 to 24.9, and it failed about 0.7% of the queries in two of three runs.

## The failures

**The load generator's real-time threads starved the coordinators.** At this rate its eight threads are busy most of the time. Linux left a coordinator's event loop
waiting behind one of them, although most processors were idle. In a profile of one burst, two loops ran for 8 to 20 ms of every 100 ms while requests waited for them.
Clients then hedged 15% of that run's screens, and the hedges filled the other coordinators.

The runs below had one virtual machine with 32 vCPUs to themselves: 25 s of warm-up and 14 s of measurement, with unchecked answers. Waits are from `schedstat`.

| The generator's threads | Longest wait of a loop for a processor within 100 ms | Queries that failed in the first 10 s, of 800,000 |
| --- | --- | --- |
| Real-time priority, two runs | 81 and 94 ms | 21,663 and 14,712 |
| **Ordinary priority** | 14 ms | 0 |
| Ordinary priority, on 16 processors apart from the nodes, two runs | 15 and 20 ms | 1,201 and 0 |

A thread that sends over 12,000 scans/s now keeps its ordinary priority. The host delayed the vCPUs during all these runs, which may explain the 1,201.

Two things prolong such a backlog. The benchmark's log of slow requests made a hand-off and three system calls for each, and now writes batches.
And a young collection copies about 45 objects for each running screen, so its pause of 15 to 25 ms grows with the backlog.

Wrong guesses: that the rule change at 10 s was the cause, and that the collections were. The largest burst had neither.

## Changes, each by itself

Runs of one build differ by about 3 µs, so gains are taken from the threads that a change affects. Each figure is one unchecked run, with real-time load threads.

| Change | Gain by itself, in µs for each scan |
| --- | --- |
| [Cheap screens share a pipeline](#shared-pipelines), and a tick reads an array of due times | Coordinator loops: 14.6 to 13.6 on the idle machine, and 15.5 to 13.3 on a busy one. The ticks were 5% of the loop's samples, and are 2% |
| Slow requests are logged in batches | That thread: 0.9 to 0.3. It had taken 6.6 in an overloaded run |
| Less inlining in C2, on nodes with several cores | Compilers: 3.3 to 1.5. The other threads took 7% longer in that run, which had the most misses |
| C2's thresholds at a fifth, by themselves | None: the compilers took 3.7 |
| Both flags, which are kept | Compilers: 3.3 to 1.8, and the other threads took no longer. The cost of less inlining after hours of traffic was not measured |
| A large part archives its first 4,096 rows too | Not measurable in CPU time or in surviving bytes. Live heaps have no rows of finished parts, which stay until their deadline |

Not kept:

- **C2's default trap limits.** The coordinator loops fell from 13.6 to 12.2 µs, and the compilers rose from 3.3 to 5.5.
- **A branch-free check for surrogates in `Scan`.** It stayed at 18% of the scorer threads' samples.
- **Separate processors for the generator** did not lower the cluster's CPU time.

## Shared pipelines

Screens that wait for the same pin round share a `RowPipeline` while all their rows cost less than one exchange with a worker. That limit needs no constant of its own, and
leaves screens with costly rows alone. A screen joins only a group whose first deadline is no later than its own, so the queue's order stays valid.

| Concern | In a group |
| --- | --- |
| Deadline | Each screen times out by itself. Tasks run until the latest deadline, and replanning uses the earliest one that still waits |
| A poison row | It is recovered within its own screen's deadline, and fails or is listed by that screen's option. The other screens answer without it |
| Any other failure | Each screen runs again alone |
| A newer pin | The group joins its rows again, once |
| Traces | They count the screen's own rows. A screen with `explain` runs alone |

**Wrong guess: that this would save the 6 µs that it saved [in the first engine](roofline.md#shared-screens).** Here rows of different screens already shared tasks.

The first version traced a screen with its group's rows. The simulator's audit threw, the coordinator [only logged that](checker-coverage.md#an-audit-that-could-not-fail), and the skipped
cleanup failed 6 of 2,000 random-fault seeds. The 200 seeds before them had passed.

## Earlier changes

All were found on a machine with a load average of 25 to 60, where whole runs differ by 10%, so most gains are shares of profiles.

| Change | Gain by itself |
| --- | --- |
| A young generation of 256 MiB again for a coordinator with more than one core | Collections: 5.5 to 1.4 µs. Screens missed: 21% to 1.4%. One run each; in the second, the other roles had that size too. A large sweep beside screens, for which [64 MiB](large-queries.md) was chosen, was not repeated; its rows have since left the heap |
| The decision log's checksums use no strings and reuse their buffer; a sweep's records decode only flagged rows | That thread: 1.3 to 0.8 µs. Its buffers were about a fifth of the coordinator's allocation |
| Fewer lambdas, identity hashes and ticks for each screen | They were about 14% of the loop's samples, and have left the top of its profile. The loop's total did not measurably change |

`-XX:PerMethodTrapLimit=0` also disables C2's intrinsics for allocation, so each capturing lambda and each growth of an object array calls into
the JVM. Such calls were a tenth of the loop's samples. With the default limits the loop took 12.6 µs instead of 14.4 in one noisy pair, and the compilers
4.1 instead of 3.0. The flag stays, for [its effect on rule changes](jvm-warm-up.md).

## The rule index

JMH at 20,000 rules, in seven alternating rounds on a four-core virtual machine. Cells are the median and range, in µs.

| | d38593a | With the wider matching |
| --- | --- | --- |
| `matchParsed` | 0.43 (0.30 to 0.45) | 0.44 (0.39 to 0.51) |
| `matchEncoded` | 0.50 (0.39 to 0.57) | 0.51 (0.47 to 0.67) |

Five earlier rounds gave medians of 0.39 against 0.40, and 0.45 against 0.50. The means of the seven are 10% higher, which this machine's noise can
neither confirm nor exclude. Nothing was changed.

## With reuse and replicated decisions

At 160,000 scans/s on an idle 32-core machine, one run of 12 s took 42 µs for each scan, against 34 before these two features.

| Thread | µs for each scan | What changed |
| --- | --- | --- |
| Coordinator loops | 17.3, from 13.6 | In a profile at 40,000 scans/s, claims and the result cache were about 13% of the loop, and encoding decision records 6% |
| Intake nodes | 12.3 | A record repeats its scan, so each replica receives and syncs twice the bytes |
| Rule workers | 5.3 | |
| Compilers | 4.8 | They were still busy 25 to 37 s after the load began |
| Catalog replicas, logs, the coordinators' collections | 2.5 | |

That run missed 8.7% of its screens. Of those, 60% were attributed to the client: the load generator took 44 µs for each scan and sent up to 280 ms late, so the run says little about the cluster's capacity.
At 30,000 scans/s, the generator's profile has 20% in its collector, 18% in its histories and 18% in wake-ups for single arrivals.

**Wrong guess: that one of the new features held a large cost.** No method of the loop has over 4% of its samples. The largest are the first touches of a row in each of its four phases, which are 10 to 25 ms apart,
and so miss the processor's cache. The loop allocates about 4.5 KB for each scan. The target of 15 µs still needs batches of screens as columns, which were not built.

The shares below are from profiles on a machine with a load average of 20 to 68, whose whole runs differ by more than these gains.

| Change | Gain by itself |
| --- | --- |
| A cache of the codes of irregular HS fields | Their parser was 15% of a small rule worker's engine time, and about 8% of a large one's. The hit rate was not measured |
| `ScorerSet` keeps an array, and the result cache compares a verdict with the previous one before it hashes it | They were about 2.5% of a coordinator's loop each |
| A Bloom filter for each generation of the result cache | Its lookups and insertions fell from about 19% to 13% of a coordinator, in a sweep of a million rows that are not cached |
| The row index loads the slots of a whole page first | From 9% to 5.5%, in that sweep |
| Both | That sweep took 7.3 and 7.8 s of the coordinator's CPU time before, and 5.9 and 5.4 s after, 45 minutes later |

### More C2 on small nodes

Nodes with at most one core spend 16% of their engine time in C1 code. Four variants ran side by side for 20 s, on two intake nodes and one rule worker each. The kernel's time is the control, because the nodes' loads differ.

| Variant | User over kernel time: intake, rule | CPU seconds until the load began | Compilers during the run, relative |
| --- | --- | --- | --- |
| **Today's flags** | 1.33, 2.39 | 16 | 1 |
| C2 for all code in the warm-up | 1.25, 2.20 | 29 | 1 |
| That, with deep inlining and the default trap limits | 1.15, 2.00 | 54 | 9 to 20 |
| Today's patterns, 12 levels of inlining and the default trap limits | 1.25, 2.11 | 17 | 2 to 4 |

So the compiler's flags can save at most 8% of an intake node's time and 12% of a rule worker's, for three times the start-up. None was kept.

### The fleet

`larkspur-peak` at 40,000 scans/s on real machines took 790 µs for each scan: 373 on intake nodes, 258 on coordinators, 129 on join workers and 30 on the catalog. Screens took 28 ms at p50 and about 48 at p99 in quiet seconds.
An intake node got 36 writes a second, at about 940 µs each with its reads and idle work. The targets of 450 µs and 35 ms conflict at these unit costs: the p99 needs shorter intervals, and each message wakes a cold process.

| Idea, not built | Estimated gain |
| --- | --- |
| The fourth replica of a group gets its writes every 200 ms | 80 µs, for a p99 that is 2 ms higher, because a write then waits for the slowest of three. Reads would have to avoid that replica |
| A relayed pin leaves earlier by the time that a round takes | At 160,000 scans/s, 3.6 ms of a pin's 20, but under 2 ms of a screen's, whose join takes as long |
| Sweeps share the screens' pin rounds | 15 µs on `peak-cell`, and almost nothing behind relays |

## A valid run, and the intake nodes' commits

Unless stated otherwise, these are single runs of one group, one coordinator and one rule worker on five cores of a machine with a load average of 30 to 80.
Costs are each thread's scheduler time over 8 s, in µs for each scan.

**The load generator** took 41 µs at 30,000 scans/s, and takes 19 at 55,000. The higher rate explains a part of the loops' gain.

| Change | Gain by itself |
| --- | --- |
| The cache of predicted rows is an array of longs. It had kept ten objects alive for each of 262,144 scans | The collector: 9.9 to 0.2. The history threads: 9.7 to 6.5 |
| A client above 8,000 scans/s wakes at most every 0.5 ms, and Zipf draws start from a table | The loops: 20.8 to 11.7 |

With only these, `engine-overhead` at 160,000 scans/s on the idle 32-core machine missed nothing, at a send lag of 6.5 ms at p99.9. The generator took 24 µs and the cluster 37.9: 18.1 on coordinators, 12.7 on intake nodes and 6.0 on rule workers.

| Change in the engine | Gain by itself |
| --- | --- |
| A full row of decisions waits for the pending write. It had flushed the writer each 128 KiB, and so up to tripled the commits | At 55,000 scans/s: 288 to 202 write packets a second, and intake nodes from 7.5 to 6.0. The second run also had the lower compiler thresholds below |
| A frame that spans reads is collected in one array, from which a storage message is parsed without a copy. Writes stay below the size of a large frame, and a node with several cores has pool chunks of 8 MiB | Growing Netty's buffer, mapping chunks and copying the rows were about 8% of an intake node's samples, and the new path has about 3% |

Not kept: **compiler thresholds of 180 calls on nodes with several cores.** The intake nodes' C2 took 3.6 µs with and without them. Its log shows no repeated compilation, only 8 further methods a second after 45 s.

### Less code for each message

In the profile of a small fleet at 800 scans/s, these were the removable shares. Each is below the noise of a run.

| Removed | Share before |
| --- | --- |
| Calls to up to 17 components for each message; a node now calls those of its kind | 1.5 to 3% of each role |
| The layers of `FileChannel` for small writes, and counting registrations for each acknowledgement | 5% and 1.6% of an intake node |
| Streams, copies of scorer sets and arrays of arrays for each task | 8% of a rule worker |
| Streams in each tick | 2.5% of a coordinator |

**One pair of whole runs could not show the gain.** The second lost more time to the host, and every role took longer: the unchanged catalog by 9%, rule workers by 9%, the coordinator by 7% and intake nodes by 4%.

Ideas that the profiles or arithmetic ruled out:

| Idea | Why it was not built |
| --- | --- |
| Removing single capturing lambdas | All of them are 3 to 5% of a role, and most of that is the first call into the JVM after a wake-up, which the next lambda would pay |
| Reads' replies share the packet of the write's acknowledgement | At most 5% of an intake node, less a timer for each commit, without which a slow disk would hold the reads |
| A commit on the event loop while the disk is fast | One stall of a disk that replicas share would stop all their reads and scoring |
| A lazy fourth replica | It saves a quarter of the commits for 3 to 5 ms at p99, which a longer interval nearly does too |

So the fleet's 450 µs and `engine-overhead`'s 15 µs remain out of reach: in that small fleet the kernel has 26 to 39% of each role, and no Java method has over 1%.
