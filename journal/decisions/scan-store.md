# The scan store: segments or RocksDB

**Problem.** An intake node stores 400 replicated rows/s for an hour within 256 MiB of RSS, and 400 such JVMs share one machine in
tests. At 40,000 scans/s, four replicas together must fit well inside 40 µs per scan. Recent ranges must be readable while a sync is stuck.

All figures are from a 32-vCPU virtual machine (ext4 without a journal) that other builds were loading, with a load average of 20 or
more. Treat them as comparisons, not as best cases.

## Options

A throwaway program wrote 223-byte rows with one sync per batch, in a JVM with a 64 MiB heap. RocksDB 11.8.1 had default options, a 16 MiB
write buffer and keys of station, time and hash. The segment side included duplicate removal, checksums and the index. Two runs each, alternating.

| Store | CPU per row, batches of 100 | CPU per row, batches of 2 | Peak RSS, 750,000 rows |
| --- | --- | --- | --- |
| RocksDB | 6.5, 6.9 µs | 80, 77 µs | 100, 101 MiB |
| Segments | 2.7, 3.7 µs | 68, 87 µs | 74, 73 MiB |

With small batches the sync is the whole cost and the stores are equal. With large ones, segments take half the CPU. They also save
26 MiB per process and a native library, and run unchanged on the simulator's disk, with power loss. Segments won.

## Layouts considered and not built

- **One file per time bucket.** A commit with late rows, or at a bucket's edge, needs several syncs. Syncs are the scarce resource, so
  there is one log in arrival order for all groups.
- **Minimum and maximum time per block as the index.** One scanner with a slow clock makes every block match every query. The index is
  inverted instead: second to block ranges. Reading in log order then visits each block once.
- **All keys in memory, to remove every duplicate.** That is at least 23 MB at 400 rows/s and over 1 GB at 20,000. Only cached
  seconds remove duplicates; a late duplicate is stored twice, and sweeps remove it by key.

## Memory

Four intake nodes in one group were loaded with 1,440,000 rows (one hour at 400 rows/s; 333 MiB on each disk) in 10 s.

| Heap limit | Peak RSS after the load | After sweeps of 1,000,000 rows |
| --- | --- | --- |
| `-Xmx512m` | 599 to 604 MiB | 618 to 624 MiB |
| `-Xmx128m` | 214 to 223 MiB | 231 to 241 MiB |

The first guess was a leak. A histogram showed under 10 MB alive. On JDK 25 the serial collector expands the old generation up to
`-Xmx` before it runs a full collection, so the heap limit decides the RSS. With 128 MiB, the peak stayed at 240 MiB through 600,000 rows
with one timestamp and a screen of 50,000 scans.

A restart indexed 2,090,000 rows (page cache warm) in about 0.5 s. An empty disk copied them in 6.3 s.

## Profile under `engine-overhead`

One 20 s run, at a load average of over 70. Half the queries missed and the load generator lagged by 1.5 s, so only the proportions mean anything.
It had no violation in 488,048 results. The eight intake nodes made 11,666 commits (73/s each) for 1,722,855 rows, with 4 write retries.

In 8 s on one intake node, the event loop used 1.2 s of CPU, the write thread 0.5 s and the JIT 0.6 s. The largest storage items among 534 samples
were the duplicate table's probes (7%), scanning a cached second for a sweep (6%) and the write handler (4%). Transport had more than all of them.
Keeping key bits in the table's slots would avoid most of the probes' cache misses; it has not been tried. The longest collection in those 8 s
took 95 ms of elapsed time. More frequent full collections are the price of the small heap at 50 times the design rate.

## Figures of the first release

These figures are single runs on a shared, loaded 32-vCPU virtual machine, with four intake nodes in one group and rows of about 230 bytes.

| Measurement | Result |
| --- | --- |
| Peak RSS with one hour at 400 rows/s (1,440,000 rows) | 214 to 223 MiB; 241 MiB after sweeps of 1,000,000 rows |
| Confirmation through the Java client, 200 writes/s of 2 scans | p50 3.5 ms, p99 14.5 ms |
| Indexing 2,090,000 rows at start, page cache warm | 0.5 s |
| Copying 2,090,000 rows to an empty disk | 6.3 s |
