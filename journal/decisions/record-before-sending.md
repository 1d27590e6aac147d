# Recording a verdict before it is sent

**Problem.** Records waited in the heap for up to 100 ms. A review (by a model) killed a coordinator, and lost the records of 9 delivered verdicts.
Removing a coordinator hid its log without a gap.

## Where a record waits

| Option | Outcome |
| --- | --- |
| `write` on the event loop | Not built. It can wait for the file system's journal while the log is being synced |
| Every reply waits for a writer thread | Kept only for large results and a full buffer. It adds two thread wake-ups, and a slow disk would hold parcels |
| A ring in `/dev/shm` | Not built. It never stalls, but is outside the data directory, and a container's restart loses it |
| One long-lived mapped ring | Not built. Linux writes it back every 30 s and write-protects its pages. The next store to each can wait for the journal, and blocks every safepoint meanwhile |
| Eight short-lived mapped segments (chosen) | The writer's thread replaces each after 15 s, before its writeback, and an event loop uses none older than 28 s unless the disk is full |

A new segment is filled by reading `/dev/zero` into its mapping, which took 5 to 7 ms for 4 MiB. That allocates its pages inside a system call, where a full disk is an ordinary error.

A store can still raise SIGBUS, after a truncation or on a full copy-on-write file system. My first guess, a plain `catch` of `InternalError`, caught 1 of 6 in a hot loop, because HotSpot
throws it later. `Thread.yield` after the store caught all 6 and cost about 500 ns. `Thread.holdsLock` caught all 6 at a cost within the noise.

**What remains.** `sync`, a host with too many dirty pages, or a frozen file system can write-protect a young segment. If the disk is slow at that moment, the event loop waits. That was not measured.

## A full buffer

0.3.0 dropped the records of small screens and reported a gap. Now the query waits for the disk or fails, because a record cannot be recomputed. Callers move away at half of the buffer or
the first failed write. On a full tmpfs, 16 MiB took 35,500 further verdicts, and all were in the log after two SIGKILLs and freeing the disk.

## Recovery

The log's last `decision_id` tells which buffered records it already has. The crash's gap is written before the recovered records: after a power loss, the buffer can
have later records than the log while earlier ones are missing from both. For the same reason every crash is still a gap.

With five SIGKILLs under screens of 1 to 4,000 scans, each of 273,857 delivered verdicts had exactly one record.

## Logs that are gone

The topology lists removed coordinators. For a lost disk, each coordinator could register its log in the catalog, at one topology change each. Instead, a log that starts on an empty disk
counts as complete only if its coordinator sees a catalog without rules. That needs no message, but gives an added coordinator a gap before its first start.

## Cost

The log alone, with real threads and screens of two scans, in three alternating runs of 16 s on three cores of a shared machine. The buffer had 16 MiB at the lower rate, and 128 MiB at the higher.

| Records a second | For each record | 0.3.0 | Now |
| --- | --- | --- | --- |
| 160,000 | Time on the event loop | 0.51 to 0.63 µs | 0.74 to 0.76 µs |
| 160,000 | CPU of the process | 1.3 to 1.6 µs | 2.0 to 2.1 µs |
| 4,000 | Time on the event loop | 1.1 to 2.5 µs | 2.2 to 3.0 µs |
| 4,000 | CPU of the process, with the driver's timer | 12 to 19 µs | 17 to 21 µs |

No screen had to wait for the writer. The longest append took 9.7 ms before and 8.7 ms now; the runs cannot separate that from scheduling delays.
Binary records in the buffer would move the JSON encoding off the event loop. That was not tried.
