# Group commit for scans

**Problem.** Workloads put up to 13,000 replica writes/s on one disk that gives about 15,000 syncs/s, on nodes with 0.25 core.

## How to sync

Each writer had a thread and a file, and wrote at Poisson times for 2.5 s. Three interleaved runs in Java; the zero-filling is included in
the cost. The machine (32 vCPUs, ext4 without a journal) had a load average of 24, which makes the tails noisy. CPU includes
the wake-up, which cost 47 µs by itself in a C version.

| Writers, total rate, size | Method | p50, ms | p99, ms | CPU per commit, µs |
| --- | --- | --- | --- | --- |
| 200, 12,000/s, 600 B | Append, `fdatasync` | 0.85–1.33 | 5.5–16.1 | 170–198 |
| | **Zero-filled, `fdatasync`** | 0.81–1.04 | 2.8–11.8 | 167–172 |
| | Zero-filled, `O_DIRECT` and `O_DSYNC` | 0.64–0.98 | 2.7–7.1 | 148–153 |
| 40, 6,000/s, 600 B | Append | 0.51–0.65 | 1.3–5.0 | 175–210 |
| | **Zero-filled** | 0.41–0.46 | 1.1–1.3 | 157–177 |
| | Direct | 0.32–0.41 | 2.1–2.7 | 106–152 |
| 8, 1,600/s, 20 KB | Append | 0.73–0.83 | 1.7–5.0 | 272–348 |
| | **Zero-filled** | 0.41–0.52 | 1.8–4.2 | 248–259 |
| | Direct | 0.35–0.48 | 1.4–2.3 | 195–214 |

In two runs of the C version, `fallocate` was no better than appending (200 writers: p50 2.1 and 4.0 ms, against 2.1 and 2.9), since the
first write to an extent still changes metadata. `O_DSYNC` without `O_DIRECT` saved a system call and nothing measurable.

Zero-filling by itself takes 15 to 40% off the median and 10 to 20% off the CPU. Direct I/O would save another 20 to 50 µs per commit.
It was not taken: it fails on some file systems, and sweeps of uncached seconds would lose the page cache.

## How often to sync

No method brings a commit much below 150 µs, which is the cost of about 50 rows. The number of commits matters more than their kind.

- The first version kept 5 ms between commits. That delays sparse writes for no gain, and still allows 200 commits/s on each node.
- The current version is a token bucket. A commit costs 4 ms for each message that waited for it, and at most 10 ms, and idle time earns 10 ms
  of credit. Sparse writes commit at once, a sequential caller gets 250 commits/s, and a busy node makes 100.

The two policies were not compared on a real cluster; the commit rates are from the virtual clock and from arithmetic.

A commit takes one hand-off to the write thread and one back. The event loop copies rows as bytes and parses no scan.

## Fifty commits a second

On `rack-stampede`, each intake node made 105 commits/s. The write thread took 16.5% of the nodes' samples, or 320 µs for each commit, and
starting and finishing commits another 4.7%. A cost that is linear in the waiters also lets 200 independent writes/s commit one by one.

A commit now costs 4 ms times the square of its waiters, and at most 20 ms. Its acknowledgements share one message for each coordinator.

| Evidence | Before | After |
| --- | --- | --- |
| 1,000 writes/s on the virtual clock | 100 to 105 commits/s | 50 to 56 |
| Half of `rack-stampede`, three alternating runs | 69 to 70 commits/s; intake nodes 3.00 to 3.04 cores | 69 to 70; 3.04 to 3.10 cores |

**The real runs show no gain.** By then coordinators sent their writes in larger batches, and the likely cause is that few commits have a
second waiter. The change helps only where many coordinators write to one node, which was not measured on real processes.

Charging by rows would force 50 commits/s there too. By arithmetic that saves 0.17 of those 3.0 cores and adds up to 20 ms to a screen
whose p99 is already 50 ms, so it was not built. The write thread now takes about 450 µs and four context switches for each commit, a
fifth of the node's CPU. Direct I/O is the remaining option.

At 60,000 rows/s on a node, a second's rows were too large for the cache to reuse their buffer, and collections were 9% of the samples.
The limit for reuse is now 16 MiB. Its gain was not measured.

## Pacing by bytes

On `engine-overhead` few coordinators write to each replica, so most commits had one waiter and were not paced. A commit now also costs
150 ns for each byte that coordinators wrote. Two replicas of each group had the change and two did not, so both sides wrote the same
rows in the same run. The sides were swapped for the second run. Cells are the mean and range of 4 nodes in 3 windows of 3 s.

| Variant | Scans/s | Write thread without, ms/s | With, ms/s | Gain for each scan |
| --- | --- | --- | --- | --- |
| Every commit below 512 KiB | 180,000 | 58 (41 to 71) | 36 (33 to 39) | 1.0 µs |
| **Only within 200 ms of two overlapping writes, and no repaired rows** | 160,000 | 79 (73 to 85) | 45 (42 to 48) | 1.7 µs |

By arithmetic, the first variant would hold a sequential caller to 50 stores a second and slow a recovery, so it was not kept.
The cost is up to 20 ms before a screen is confirmed, as with many writers; that latency was measured only on the virtual clock.
Commits below 27 KB are not affected, nor are [full messages](interface-timings.md#rows-over-http-and-bulk-writes). Both runs were stopped before their histories were checked.

## A node at Larkspur's rate

Small commits now go to a [journal](scan-durability.md) of fixed size, which replaced the zero-filling. Four real nodes of one group, with C1
only, each got 70 writes of 6 scans and 50 reads of 75 ms a second, with a scorer that costs nothing. Each node ran another variant, so all
variants saw the same messages and the same machine, whose load average was 8 to 45.

A node takes 53 to 87 ms of CPU a second, depending on that load. A read is one wake-up and 3 system calls, and about 480 µs without other
traffic. A write with its commit is about 730 µs, 6 context switches, 2 hand-offs and 11 system calls: 2 polls, a receive, a send, 3 futex
calls, 2 writes, a sync and an eventfd write. The kernel has 37% of the samples, Netty 12%, dispatch stubs and the interpreter 12%, collections
10%, protobuf and its messages 9%, and the storage classes 4%. No Java method has over 0.6%: the cost is cold code, once for each wake-up.

| Variant, by itself | CPU of the node | Evidence | Outcome |
| --- | --- | --- | --- |
| The journal, against the earlier format | 76.0 against 76.5 ms/s | Rotated through all four nodes | Kept |
| `O_DIRECT` for the journal | 77.2 against 76.0 | Rotated | Reverted |
| No generated `hashCode`, file name formatting or temporary buffer in a commit | 77.3 against 73.4 | One run | Dropped. The rotated runs had it |
| `-XX:C1MaxInlineSize=100 -XX:C1InlineStackLimit=30` | 74.1 against 77.2 | Rotated | Not tried on other roles or on start-up |
| C2 with lower thresholds, after 200 s | 50.6 against 57.9 | One run | It had used 4.6 s more CPU in all by then |
| Sync on the event loop, with no hand-off | 55.0 against 64.3 | One run | Rejected: a slow disk would stop reads and scoring. It bounds the gain of asynchronous I/O |
| The replica commits 25 times a second | 58.0 against 73.4 | One run | It adds up to 40 ms to every write, whatever its deadline |
| The writer sends 25 writes a second, with fewer rows in all | 45.6 against 73.4 | One run | The largest gain, and the writer knows the slack |

**Two wrong guesses.** In a C program at the same rate, direct writes took 279 to 291 µs for a commit, against 359 to 387. None of that showed
on a node. And the first comparisons gave opposite results, because the first node of a group takes 5% more CPU than the last on average.
Small differences mean nothing without rotation.
