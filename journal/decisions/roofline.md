# The roofline of `larkspur`

**Problem.** At 40,000 scans/s the engine may take 800 µs for each scan, which is 32 cores, and 4% of a join worker's CPU time. On
`rack-stampede` over real machines it took 14.5% of a join worker's, about 500 µs for each exchange. **Neither target is met.**

## Method

Two fifths of `rack-stampede` without faults ran on one machine, with TLS and cgroup limits: 16 intake nodes, 12 rule workers, 4 coordinators
and 3 catalog replicas. That reproduces the share, at 14%. Each quarter of a role's nodes ran another variant, so all variants saw the same
machine, whose load average was 30 to 87 on 32 vCPUs. Costs are each thread's scheduler time over about 20 s, and shares are from
async-profiler. Each comparison is one run, and nodes of one variant differ by about 5%.

## Unit costs

| Node | Messages received a second | Engine CPU, ms/s | µs for each message | Context switches for each message |
| --- | --- | --- | --- | --- |
| Rule worker, about 750 rows/s | 82 | 48 | 580 | 1.9 |
| Intake node, two thirds writes | 147 | 107 | 730 | 5.4 |
| Coordinator | 1,200 to 2,100 | 230 to 375 | 170 to 230 | 0.3 to 0.7 |
| Catalog replica, with Raft | 190 to 410 | 72 to 103 | 240 to 380 | 1.2 to 1.8 |

| % of the engine's samples, under C1 | Rule | Intake | Coordinator |
| --- | --- | --- | --- |
| Polling, receiving and decrypting | 22 | 19 | 18 |
| Encrypting and sending | 14 | 11 | 24 |
| Parsing and encoding messages | 13 | 9 | 12 |
| Matching rows: 12 µs each, against 0.7 µs with warm caches | 18 | | |
| The scorer's thread and the dispatch to it, without the stand-in | 11 | 13 | |
| The write thread | | 27 | |
| The rest, mostly the node's own logic | 22 | 21 | 46 |
| Across these rows: the kernel | 15 | 34 | 24 |
| Across these rows: Netty's own methods | 21 | 15 | 16 |

The profiles are flat. Only the rule index's key filter, at 2.9%, is a Java method with more than 1.5%. A busy process pays about 35 µs for
a packet, so the likely cause of the rest is cache misses in code that runs once for each wake-up. The machine has no hardware counters to confirm that.

## By role

The rates are the simulator's, and the products are estimates from the unit costs above. Of its 46,000 tasks a second, 19,000 are taken to be
reads. The stand-ins take 129 cores for 190,000 rows a second, 99 of them for joins.

| Role | Exchanges a second | Context switches a second | Other work | Cores | Of which the kernel |
| --- | --- | --- | --- | --- | --- |
| Join workers | 27,000 tasks at 410 µs | 40,000 | 190,000 matches: 2.3 cores | 13 | 2 |
| Intake nodes | 30,000 writes and 19,000 reads at 730 µs | 265,000 | Up to 30,000 commits, included | 36 | 12 |
| Coordinators | Those, 20,000 screens and 12,000 pins at 190 µs | 35,000 | 40,000 decision records, included | 21 | 5 |
| Catalog replicas | 12,000 pins at 240 µs | 14,000 | | 3 | 1 |
| All | 108,000, or 216,000 packets | | | 73: 1,800 µs for each scan | 20: 500 µs |

At these rates, 800 µs would need user space to cost a quarter of what it does. **The number of exchanges is the limit.** 32 cores buy about
47,000 a second. On the join workers, 4% is 4.1 cores, which after the matches buys 4,400 tasks a second, of 43 rows each. Writes are the
largest item, and only the writer knows how long they may wait ([scan-commit.md](scan-commit.md)). Scoring on a join worker adds about 250 µs to a task.

## Changes, each by itself

Cells are the change in CPU time for each message, against C1 nodes of the same run, without the compiler threads.

| Variant | Rule worker | Intake node's event loop | Coordinator's event loop | Compilers on a worker after 20 to 40 s, ms/s | Outcome |
| --- | --- | --- | --- | --- | --- |
| **C2 for the packet path only, in a warm-up of 100 rounds** | −28% | −23% | −13% | 9 to 12, against 1 | Kept. C2 takes 2 s of the start |
| The same with the AOT cache's profiles and 300 rounds, two runs | −27%, −24% | −25%, −23% | −14% | 8 to 11 | Its start takes 9.4 s of CPU instead of 4.9 |
| That, with C2's default inlining and traps | | | | 103 to 106 | The compiler took the queries' quota |
| No directives; the training run selects C2's methods | −6% | −6% | | 5 to 9 | 449f486, reverted. C2 took 5 s of the start, and the other methods stayed in tier 2 |
| C2 for all code, at its default thresholds | −6% | +2% | | 6 to 28 | Not finished after 45 s |
| `C1MaxInlineSize=100` | −3% | −5% | | 2 to 3 | Within the noise |
| `C1MaxInlineSize=200`, 15 levels | | | | 48 to 99 | Never finished compiling |
| C1 without the AOT cache's profiles | −5% | −2% | | 1 | Within the noise |

With the compilers' remaining work, the kept variant gained only 9% on a rule worker and 3% on an intake node between 16 and 40 s. That work was
falling, and no longer run was made. Without it, a rule worker's share is 9.6% instead of 13.6%. The coordinators' baseline was C1 without profiles.

Under C1, creating a capturing lambda calls into the JVM, and a record's `equals` runs through method handles. Together they were 4% of each
role's samples. Three such calls for each packet or screen were removed, about 1% by the profile, which is too little to measure.

Wrong guesses, with their share of a rule worker's engine time: the thread CPU clock (4%, nearly all in the benchmark's own meter), the TLS
engine with its ciphers (7%; nodes use BoringSSL), the pooled allocator (4%), the polls between slices (2%), and collections, metrics and other
background threads (under 1% each). A TLS handler and a write path of our own could save about 14% by these shares, and were not built.

## The floor of one exchange

A C program that answers 100 TCP messages a second shows what a lightly loaded process pays on these virtual machines. Cells are µs of its CPU time for
each message, on three machines, in single runs of 2 or 3 s.

| The server | After 10 ms of sleep | Without sleep |
| --- | --- | --- |
| Echoes | 93 to 134 | 29 to 66 |
| The same, on its client's processor | 26 to 37 | |
| Also writes a page and calls `fdatasync` | 278 to 363 | |
| The same with `O_DIRECT` and `O_DSYNC`, on one machine | 289 | |
| Also follows 2,000 pointers | 810 to 990 | 55 to 108 |
| The same in huge pages | 521 to 854 | |

So waking another processor costs about 65 µs, and **after a sleep every cache line costs 0.35 to 0.45 µs**, even in a pinned process. A worker's 350 µs for a message are
the kernel's 100 and about 600 misses.

With [C2 finished before readiness](cold-start.md), the whole fleet took this in its first 30 s at 40,000 scans/s, cold start included:

| Role | Messages received a second | µs for each scan | µs for each message | Floor of those messages in C, µs for each scan |
| --- | --- | --- | --- | --- |
| Intake nodes | 21,000 writes, and the reads | 636 | About 620 | 200 |
| Join workers | About 18,000 tasks, rows included | 247: 8.7% of their CPU | About 550 | 45 |
| Coordinators | About 95,000 | 292 | About 125 | |
| Catalog replicas | | 17 | | |
| All | | **1,192**, against 1,730 before and a target of 800 | | |

The 38,000 tasks a second are taken to be half reads. The 1,730 µs are of another scheduler, after a warm-up. In 10 s under `strace`, an intake node made 586 syncs, 1,162 file writes, 852 receives, 893 sends, 1,778 polls, 855 `eventfd` writes,
2,992 futex calls and 8,855 readings of a thread's clock, most of those for the stand-in. It has no timer descriptor, and its periodic work takes under 1 ms/s.

| % of the engine's samples, with TLS | Rule | Intake | Coordinator |
| --- | --- | --- | --- |
| Sync and file writes, in the kernel | | 14 | 1 |
| Polling and sleeping, in the kernel | 10 | 8 | 6 |
| Sending and receiving, in the kernel | 9 | 5 | 24 |
| Hand-offs between threads | 3 | 9 | |
| BoringSSL | 11 | 6 | 6 |
| The largest Java method | 0.9 | 1.5 | 0.8 |

| Variant, by itself | Gain | Evidence | Outcome |
| --- | --- | --- | --- |
| The threads' own loops are compiled, through lower back-edge thresholds | 7% of the write thread; 3% of it and the event loop | Four runs, with four intake nodes for each variant | Kept |
| Nodes of a machine share one copy of Netty's native libraries | 3%, with the sign varying | The same | Not kept |
| A young generation of 4 MiB | 3% | One run | Within the noise |
| No capturing lambdas for a message | At most 2.5%. `PerMethodTrapLimit=0` disables C2's intrinsic for their allocation | The profile | Not built |
| Prefetching the packet path's code after a wake-up | About 25 µs of 350 | Estimated | Not built |

The gain is mostly the compilers' own CPU time, which a short run used to include. [After an hour](collector-pauses.md#steady-state), the earlier build had about the same shares.

**Both targets are still missed.** No single cost is left that code could remove, so the rest has to come from fewer exchanges, above all writes.

## `engine-overhead`, with the previous engine

**Problem.** The goal is at most 40 µs of cluster CPU for a screened and stored scan on `engine-overhead`. The first run took 135 µs.
Local tuning brought that to 56 to 67 µs at 120,000 scans/s, and [a redesign](#shared-screens) to **30 µs at 180,000 scans/s**, with no miss.

All runs were on one shared virtual machine with 32 AMD EPYC vCPUs, and other builds ran during most of them. The load average includes
the run itself. Differences under about 10% between two runs are noise, so the small gains below come from shares of a profile.

### Unit costs

| Unit | CPU | Source |
| --- | --- | --- |
| A packet that wakes an idle process, both ends | 100 µs | Half of an unbatched exchange on loopback |
| A packet between busy processes, both ends | About 35 µs | Estimate: twice the 17 µs that a send takes in the coordinator's profile |
| A commit, with its `fdatasync` | 160 µs; 250 µs at 20 KB | [scan-commit.md](scan-commit.md) |
| Matching a row | 1.5 µs | [rule-index.md](rule-index.md) |
| Parsing, hashing or copying a row of 165 bytes | 0.2 to 0.5 µs | Estimate |

### One screen of two scans

Alone, it needs 16 packets: request and response, 4 for a pin on two of three catalog replicas, 8 for the write to four replicas, and 2
for the join. Each is a send, a poll and a receive. In a batch, all but the bytes and the row work are shared.

The batched floor assumes 4 coordinators with a tick of 4 ms, 10 clients, and 100 commits/s on each of 8 intake nodes. A tick then needs
42 packets. The workload also sweeps each scan once, which the last two columns include.

| For each screen | Floor, alone | Floor, at 60,000 screens/s | Measured, at 60,000 screens/s |
| --- | --- | --- | --- |
| Packets | 16 | 0.70 | 0.84, of which the clients send 0.45 |
| System calls in the cluster | 53 | At most 1.6 | 1.5 and 1.8 |
| Wake-ups in the cluster | 23, with two for each commit | At most 0.56 | 0.31 and 0.38 context switches |
| Fsyncs | 4 | 0.013 | 0.013 |
| Bytes on the wire | 2.4 KB | 3.5 KB | 3.6 KB |
| CPU | 2,200 µs | About 42 µs | 112 to 125 µs |

System calls and context switches are from `perf stat` over 2 s of two runs, and the rest from the reports' counters.
The CPU floor for one scan is 21 µs: 10 for the cluster's ends of the packets, 3 for two matches, 1.6 for commits, and about 6 for parsing and copies.
**Packets, system calls, fsyncs and bytes are at their floors. The gap is in user space.**

### One sweep of 200 stations

On `larkspur`, 200 random stations of 400 lie in 94 of the 100 replica groups, and a window of 75 ms has 1,500 rows.

| | Floor | Measured on `engine-overhead`: 2 groups, 6,000 rows |
| --- | --- | --- |
| Reads | 188, two for each group | 10.9 pages; the floor is 4 reads |
| Packets | 376 for reads, 78 for 39 joins of 20 ms, 6 for a pin, 2 for the client: 462 | Not separable from the screens' |
| System calls; wake-ups | 1,400; 231 on workers and replicas | |
| Fsyncs | 0 | 0; every page came from the cache |
| Bytes | 0.82 MB: each row is read twice, sent to a join and listed | |
| CPU without stand-ins | 46 ms for packets and 5 ms for rows. The stand-ins take 1,020 ms | |

The 200-station sweep was not measured here. Its floor is nine tenths packets, so only fewer and larger replica groups would lower it.

### Changes

| Change | Gain by itself | Evidence |
| --- | --- | --- |
| Raise the rate from 40,000 to 120,000 scans/s | 135 to 70.5 µs | One profiled run each, at load averages of 96 to 230 and 26 to 36 |
| The decision log encodes small screens at once, and retains no query | 6.5 µs | Collections fell from 25% to 5% of the coordinators' samples |
| A strict parser for canonical scans, no second encoding, and a bit set of countries | About 2 µs | Decoding fell from 13.4% to 8.2% of the rule workers' samples, and the coordinator's encoding (2.2%) is gone |
| Key bits in the scan cache's table, and a time range for each 64 rows | About 1 µs | The duplicate check fell from 8.3% to 6.6% of the intake nodes' samples, and reads from 7.2% to 3.7% |
| The monotonic clock stands in for the thread's CPU clock for 100 µs | 0.9 µs | 7.9% to 1.9% of the rule workers' samples |
| The four changes together | 70.5 to 62.5 µs | One profiled run each; the second at a load average of 34 to 72 |

The decision log was the surprise. Its own thread took 9% of the samples, but its batch kept each query with its attempts, rows and
messages alive for 100 ms. Young collections took 14.8 s in a 15 s run, and 3.3 s afterwards.

Not kept:

- **At least 1.5 ms between a busy loop's polls**, to save wake-ups: 61.4 against 62.5 µs. At this rate the loops seldom sleep. It was not tried at a low rate, where it may matter.
- **`-XX:+UseTransparentHugePages`**: 52.6 µs in one run, against 56 and 62.4 without it. That is not distinct from noise. The first touch of 256 MiB took 0.85 s with huge pages and 0.15 s without, and resident memory was not compared.

### What local tuning left

From the profile of the 61.4 µs run, in µs for each scan:

| Cost | µs | What would remove it |
| --- | --- | --- |
| The coordinator's event loop: about 39 µs for each query, with no Java method over 3% | 19 | One task for all the screens of a tick. Each screen has its own plan, attempt, task and output, because each can be moved alone |
| Compiler threads, 30 to 40 s after the start | 9 | A longer run |
| Intake event loops: four copies of each row, and the sweeps | 11 | Rows that stay in the receive buffer |
| Rule workers: two rows for each scan, with cold caches | 10 | |
| Commits | 4 | |
| Collections | 4 | Half is on intake nodes, whose heap is sized for a hundredth of this rate |
| Catalog replicas: a pin for each tick, on the C1 compiler | 3.5 | |

### Shared screens

Each run below had the machine to itself, 24 to 28 s of warm-up and 12 or 13 s of measurement with one rule change. Each was made once.
A thread's cost is its scheduler time over 8 or 9 of those seconds. Profiles are from async-profiler, whose attachment stalls a node.

| Run | Adds | Scans/s | µs for each scan | Coordinators, intake, rule, catalog | Queries missed |
| --- | --- | --- | --- | --- | --- |
| 1, profiled | | 120,000 | 67.0 | 29.8, 22.2, 12.4, 2.5 | 5.4% |
| 2, profiled | Shared queries, one parser buffer | 120,000 | 48.8 | 20.6, 17.0, 9.0, 2.2 | 0.13% |
| 3 | Direct writes, chunked cache | 160,000 | 38.3 | 18.2, 12.2, 6.4, 1.5 | 3.2%, all at the rule change |
| 4, profiled | No uncommon traps ([jvm-warm-up.md](jvm-warm-up.md)) | 160,000 | 42.3 | 18.8, 12.9, 8.8, 1.8 | 6 of 1,039,627, all at the attachment |
| 5 | Fewer packets and hand-offs, decision encoding | 200,000 | 33.2 | 15.9, 10.9, 5.3, 1.2 | 2.7% |
| 6 | Reads of 512 KiB, result encoding, reused buffers, the overload fixes below, bulk warm-up | 150,000 | 31.8 | 13.6, 10.8, 6.1, 1.3 | 0 of 899,339 |
| 7 | | 180,000 | 30.1 | 13.0, 9.8, 6.2, 1.1 | 0 of 1,079,353 |

No rate above 180,000 scans/s was tried with the final code. The hypervisor stole 2 and 7 s in runs 6 and 7. Three other runs lost about
15 cores to it and missed 22% to 93%; they are not listed. Run 5 had one violation of P6, in the cold load generator's first 30 ms of traffic ([client-deadline.md](client-deadline.md)).

The rate changes between runs, so the gain of each change is taken from the thread that it affects.

| Change | Gain by itself, in µs for each scan | Runs |
| --- | --- | --- |
| The screens of a batch share one plan, task and output; scans are parsed through one buffer and validated without strings | Coordinator loops 21.6 to 15.6, their collections 1.4 to 0.2, rule workers 10.4 to 7.5. The two were not separated | 1, 2 |
| Commits over 64 KiB bypass the page cache | The write thread: 6.4 to 4.1, of which the higher rate explains up to 1.6 | 2, 3 |
| The same for the decision log | Its thread: 2.4 to 1.7 | 2, 3 |
| An aligned buffer of our own for direct writes; blocks are copied before their rows are walked | The write thread: 4.1 to 2.2, of which the rate explains up to 0.8. The log's thread: 1.7 to 0.5 | 3, 5 |
| The cache's hash slots are prefetched, and its rows are in reused chunks | Insertion: from 7.3% to about 4% of the intake nodes' samples. A second may now exceed 12 MiB, which 120,000 scans/s filled | 2, 4 |
| A slice below 2 ms runs on the event loop | Rule workers: 6.3 to 5.1, with the higher rate | 3, 5 |
| A replica group overflows to a spare coordinator of its own | The coordinators' loads went from 0.48–0.82 to 0.77–0.85 cores | 3, 5 |
| Batches of 64 requests or more are an eighth of the deadline apart | Pin requests: 592 to 544 a second | 3, 5 |
| Decision records are encoded a word at a time | Not measured by itself. They were 7% of the coordinators' samples | |
| Up to 512 KiB are read from a socket in one poll | A sweep's median fell from about 140 ms at 160,000 scans/s to 63 ms at 180,000. Other changes came with it | 3, 4, 7 |
| Result rows are encoded from the scan's bytes; write and read buffers are reused; sockets share a receive buffer | Not measured by itself. The first two were 35% of the coordinators' allocated bytes, and receive buffers 7% of a catalog replica's event loop | |

**Sharing applies only where a row costs at most 50 µs**, so the workloads with stand-ins plan each screen as before. In the simulator,
`version-skew` with rows of 8 µs missed nothing either way.

What failed, and wrong guesses:

- **The same scan in two requests** became two rows of one task. The simulator's invariant found it in 4 of 300 random-fault seeds. It is now one row.
- **Planning against the earliest deadline collapses under overload.** With 250 requests, a late query always has one about to expire, so
  every worker rejected its task. After three moves its requests ran again one by one, at several times the cost. The hypervisor exposed this
  when it stole 15 cores during a run, and 93% of the queries missed. A shared query now plans with at least 50 ms if any request has that
  long, stays together while its coordinator is overloaded, and refuses without a stack trace.
- **Wrong guess: that the commit's cost was the sync.** It was the first touch of page cache, for which this hypervisor has to supply
  memory: 81% of the decision log's samples, and 30% of the write thread's. A C loop that reused recently freed pages gained only 5 to 25% from
  `O_DIRECT`, so other machines will gain less. `POSIX_FADV_DONTNEED` after each sync cost more than it saved.
- **Netty read a socket once in each poll**, because a replaced allocator has that default. A busy coordinator polls once in a tick, so a page
  of a sweep took four ticks. It now reads up to 512 KiB, except from a client with a backlog of small requests.

#### What is left

By thread in run 7, in µs for each scan:

| Cost | µs | What would lower it |
| --- | --- | --- |
| Coordinator loops | 11.6 | In run 4, a fifth was sending and receiving, and the rest was flat and led by cache misses. Pages of a sweep as one array, and one cost sample for each block of cheap rows |
| Rule workers | 5.5 | Matching is half of a slice, and creating the `Scan` for the scorer over a quarter |
| Intake loops | 4.5 | Fewer wake-ups |
| Commits | 3.8 | With fewer writers for each replica, few commits have a second waiter, and a node now makes 120 a second instead of 52. [Pacing by bytes](scan-commit.md#pacing-by-bytes) has since saved 1.7 |
| Compilers | 2.5 | A longer run |
| Catalog replicas, decision log, collections | 1.1, 0.5, 0.4 | |

Smaller young generations and more allocation prefetching were tried only in the runs that the hypervisor spoiled, so their effect is unknown.

### A sweep of 1,000,000 rows

The coordinator kept six objects for each row until the sweep ended. In its profile, collections had 32% of the samples and
`HashMap.getNode` 12%. Now a clear row that is not listed drops its payload when it is joined, its key is two fields, and the duplicate
check is an array of longs. The three changes were not measured separately.

| Over HTTP, with the profiler on | Before, load average 24 | After, load average 39 |
| --- | --- | --- |
| Listing no row | 9.9, 6.7 and 10.5 s | 1.6, 1.3 and 1.2 s |
| Its collections | 2.4, 3.2 and 4.1 s | 0.19, 0.18 and 0.17 s |
| Its coordinator CPU, with the compilers | 7.4, 4.1 and 4.5 s | 3.6, 2.4 and 1.7 s |
| Longest event loop cycle | 1,360 ms | 29 ms |
| Listing all rows, one run | 20.9 s | 3.1 s, with a cycle of 72 ms |

The runs did not alternate, and the first overstates the gain: storing the rows, which did not change, took 29 s in it and 8 s in the
second. Its collections took up to twice their CPU time, probably because this machine is slow to supply new memory. An earlier run of the old
code took 6.4 s with a cycle of 98 ms ([interface-timings.md](interface-timings.md)). A sweep that lists every row still retains every payload.

#### Beside the peer

On commit 3231438, three alternating runs each on a quiet machine gave 31.5, 33.0 and 33.7 µs at 160,000 scans/s, and for the peer 45.7, 45.7 and 43.6 µs at 130,000. None missed a query.
**Wrong guess: that 30 µs would be twice the peer.** The peer shares the store, the parser and the JVM flags, so it fell from 54 to 60 µs too. Twice needs about 22 µs, which is the computed floor.

### Readings of a thread's CPU time

Each reading is a system call, and a costly row needed several. Within 100 µs of one, `ThreadProcessor` now extrapolates with the monotonic clock. Its gain was not measured by itself.
