# The feed's position

**Problem.** A cursor must pass no record, through any coordinator and across changes of members. But a group has no leader, and each replica's log has its own order. A copy reorders it again.

| Option | Outcome |
| --- | --- |
| A sequence number for each coordinator's run | Not built. A cursor would have coordinators times groups entries |
| An offset in one replica's log | Not built. After that replica's loss, no offset in another corresponds to it, so the reader would start again at the oldest record |
| The time of the verdict, read with a fixed lag | Not built. A spool that is shipped late would be passed |
| A feed time, and a fence before each read (chosen) | A cursor is one number for each group. A read is an ordinary range of a read quorum, and an expired cursor is one below the watermark |

A fence is an ordinary write, so it has the checks of epochs and incarnations. A replica that has seen a fence or a read still stores an earlier row, which may be the only copy, but its acknowledgement does not count.
A confirmed row was therefore counted by some member of each read quorum before that member was read.

Saving each fence would cost two syncs for each poll. A replica saves a lease of 4 s instead, and after a start or on joining treats its own and its peers' leases as fences. It counts no row before it has recovered, or copied its first window.
The protocol has deterministic tests and runs in random faults. It has no Spin model.

## Clocks

Random faults skew clocks by up to 5.5 hours, and broke six designs in turn. None lost a record from the disks, but each kept one from the feed.

| Design | Failure |
| --- | --- |
| The coordinator's clock, raised after a refusal | A coordinator that was minutes ahead wrote rows that the feed reached only then (7 of 100 seeds) |
| The replicas' clocks ("Take feed times from the replicas' clocks") | A quorum that was hours ahead accepted rows hours ahead (3 seeds) |
| The coordinator's clock, at least the replicas' logical clock and at most their wall clock plus 5 minutes (chosen) | If all of them were ahead together, rows stayed in the future (seed 5000148). A reader now also reads that range, without a fence |
| Resetting a future horizon to 0 once the clocks are right | A cursor that had not followed them was ahead of the next rows (seed 20000002). It is now reset to the largest lead |
| Noticing such a reset only from a cursor that is ahead of the clocks | The clocks were ahead again before the next read (seed 20000479). A reset now raises a generation, and a cursor of an earlier one starts again |
| Skipping the read while a cursor is ahead of the fence | A cursor less than 5 minutes ahead [did not see the new generation](../bugs/feed-cursor-misses-reset.md) (seed 280003575) |

A gap ends at its coordinator's clock, which can be behind after the restart (seed 20000226). If the replicas' clocks then show a later time, a second gap ends there.

A reader with a right clock reads the future range without a fence, so it can pass rows that are written there later. The reset after the clocks' correction rewinds it.
If every replica restarted with a right clock first, there was no reset, and those rows appeared only when their time came. A replica that loads such rows now reports the time of that start, and a cursor then reads the future range again.
Raising the generation instead would rewind every cursor to the oldest record whenever one replica starts with a slow clock.

## Speed

One run each, on three cores of a shared machine that also ran the cluster: four replicas with 100 million records, and one coordinator. Each rate is over 12 s, including the consumer's start.

| Consumer | Records a second |
| --- | --- |
| `shunt decisions follow`, to a file, with only C1 | 113,000 |
| The same with C2 | 190,000 |
| To gzip files, on one thread | 69,000 |
| To gzip files, in parallel | 82,000 |

The replicas took 1.4 µs of CPU for each record, the coordinator 0.8 and the consumer 8.8. For 1,007 screens at about 50 a second, the lag from a result to its record over HTTP was 0.42 s at p50 and 0.57 s at p99, with no duplicate.

A profile put half of the consumer's time on its main thread, which encoded and wrote each page. Reading, encoding and writing are now three stages, and decoding and encoding are parallel.

| Machine | Text before, after | Gzip before, after |
| --- | --- | --- |
| Three busy cores, cached tables, 15 s | 170,000; 212,000 | 82,000; 78,000 |
| 32 idle cores, uncached tables, `cgroup` limits, 10 s | 251,000 after | 97,000 after |

Compression does not explain the last figure: alone, the archive encodes 370,000 records a second on three cores. It made three syncs for each page of about 4,500 records, and now makes them four times a second while it is behind.
That cut a page's write from 4.6 to 1.7 ms on a quiet disk. It was not measured again on the idle machine, so the syncs are only the likely cause. Beside screens on three busy cores, two runs gave 97,000 and 44,000 as text, and 86,000 and 77,000 to gzip files.
