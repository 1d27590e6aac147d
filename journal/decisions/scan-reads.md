# Reads and repairs in proportion to their rows

All figures are from real processes on a shared, loaded 32-vCPU virtual machine, with four intake nodes and rows of about 225 bytes.

## Long windows

**Problem.** The index mapped each second to its block ranges. To continue in log order, every page searched every second of the window.

Reading a few seconds at a time would have been the smaller change, but it reads a block once for each such step that has a row in it. Each
segment now has its own index: for each 64 KiB and group, up to four ranges of seconds. One range would let a scanner with a slow clock make
every block match. An exact list of seconds grows to an entry for each row under a shuffled backfill, as the old index did.

| Window at 40 rows/s, with a `where` that matches nothing | Before, s | After, s |
| --- | --- | --- |
| 2.3 hours | 0.8 to 1.0 | 0.9 to 1.0 |
| 4.7 hours | 2.2 to 2.3 | 1.5 to 1.7 |
| 9.3 hours | 6.9 to 7.8 | 2.6 to 3.2 |
| 23 hours | Timeout at 30 (one run) | 4.9 to 6.8 |

Three runs each, one version after the other.

## A few missing rows in many seconds

**Problem.** A node with 14 million rows (3.16 GB) missed one write of 5,000 rows whose times covered all 3,500 seconds. Both sides read
every second that differed, and the healthy peers did the same against the node.

| Option | Why not |
| --- | --- |
| Digests of fractions of a second | More memory for each row, and no gain for rows with one timestamp |
| A file of keys for each segment | Still linear in the stored rows, at a tenth of the bytes |
| An invertible Bloom filter for each span | Its size must be chosen before the difference is known, and the peer still has to find the rows |
| A saved position in each peer's log | More durable state that an old disk can make wrong |
| **Compare the ends of the two logs, and let the digests verify the result** | Chosen. Missed rows arrive together, whatever their times. A wrong guess costs 12 MiB and changes nothing |

| One run each | Before | After |
| --- | --- | --- |
| Read by all four nodes, beyond the 3.16 GB that the start verifies | 15.9 GB | Under 0.03 GB |
| From the start command until ready | 57 s | 12 s |

Scattered rows that fill more than 4 MiB, or that many rows of the same seconds have followed, still cost a read of those seconds.

## Memory under many sweeps

1,500 concurrent sweeps of 12,000 rows, just after 600,000 were stored, ended all four nodes with `OutOfMemoryError`. The read thread could
finish 256 pages ahead of a busy event loop. Now 1 MiB is in progress at a time and the other reads wait without memory; with that alone, all
nodes survived. Pages that wait for scoring, and acknowledgements that wait for a commit, were unbounded in bytes too, and now count.

## Busy replicas

After 600,000 rows were stored, 1,500 concurrent HTTP sweeps of 12,000 rows each often got `INPUT_UNAVAILABLE` from healthy replicas. There were two causes.
A replica with a full read queue gave the same answer as a broken one, and each refusal restarted a list from its first page. And a replica sent its pages
whatever its send buffer held, so the transport dropped them (2,490 frames on one node in two bursts), and their tasks counted as lost.

The default cluster, on a shared host at load averages of 12 to 23. Each figure is one burst.

| Build | Deadline, s | Answered | 429 | 503 | 504 |
| --- | --- | --- | --- | --- | --- |
| Before | 30 | 746 | 24 | 375 | 355 |
| Before | 5 | 0 | 0 | 1,235 | 265 |
| `BUSY` is its own status; a sweep without a quorum of free replicas is refused at once; started lists have priority | 30 | 380 | 1,120 | 0 | 0 |
| The same | 5 | 50; 213; 34 | 1,082; 1,103; 994 | 221; 22; 144 | 147; 162; 328 |
| Also: pages wait for a writable connection, and a refused list keeps its position | 30 | 337 | 1,163 | 0 | 0 |
| The same | 5 | 261; 301 | 1,239; 1,199 | 0 | 0 |

Refusals take about 1 s. With a deadline of 30 s fewer sweeps of the burst are answered than before, but in a median of 5.6 s instead of 18.3 s, and the
others can be retried within that time. A limit on each coordinator's outstanding reads was not built: it would queue short sweeps of cached rows behind the burst.
