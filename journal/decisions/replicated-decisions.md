# Replicating decision records

**Problem.** A verdict had one copy, in a JSON log on its coordinator, for about 43 minutes at `larkspur`'s rate. A search read every log, for 15 to 18 s.

## What a replica stores

| Option | Outcome |
| --- | --- |
| A row for each verdict that names its scan by key | Not built. A screen can be answered with `"stored": false`, a scan can be outside the retention, and one replica can lack it. So every read would be a join across a quorum, and some records would have no scan |
| A row for each verdict, with its scan | Not built. It doubles the rows that replicas hash, cache and digest |
| One row for all records that leave with a write, each with its scan (chosen) | Merges, copies and recovery needed no change. A record takes about 180 bytes beside the 184 of its scan's row, and LZ4 later halves both |

A row's kind is the first byte of its payload, which for a scan is always the tag of its station. So the row header and every earlier segment stay as they are.
Sweeps and the cache skip decision rows, and the digest that confirms a recall leaves them out.

A sweep records only its flagged rows, as before, which is 1% of them in the workloads. A clear row costs nothing.

## Which group

The plan was the station's group. But a row needs nothing of its group, and a lookup must ask all groups anyway, because a parcel passes many stations. So:

- A sweep's records ride on its root's next write to any group. By station, they would have cost a message to four replicas of every swept group.
- After a failed write, rows go to another group. The spool therefore needs no backlog for each group, and grows only while no group confirms.
- Screens still prefer their station's group, so that a later count of distinct scans can mostly work within one group.

A replica stores each attempt that reaches it, under a new key. Repeating a failed row during an outage of two replicas would have filled the other two, so only an empty probe is repeated.

## The spool

The JSON log, its writer thread's copy and their gap lines are gone; only the reader remains, for old files. The [mapped files](record-before-sending.md) stayed, and now hold the bytes that are shipped.
A file whose records are confirmed is reused. One that is unconfirmed after a second or two is truncated and synced, and is itself the backlog.

At `decision_log_mib`, results fail. Dropping the oldest file, as the log did, would now drop the only copy.

Every crash is reported as a gap, although a crash alone loses nothing. The kernel's boot id could tell a crash from a power loss, but not from a disk that was replaced by an older copy. The checker excuses nothing for a mere crash.

## The id

| Option | Outcome |
| --- | --- |
| A run and a sequence number | Replaced. A screen that failed over had two |
| A hash of the scan and the rule version | Not built. It would merge the sweeps that flag one scan, and a caller could not find its `query_id` |
| A hash of the query id, the snapshot, the verdict and the scan (chosen) | The Java client now draws a screen's query id once for all attempts. The reader computes the hash, so it costs a screen nothing |

## Cost

`engine-overhead` with one group, one coordinator and one rule worker, at 12,000 scans/s with 3.75 swept rows for each, on three cores that the load generator shared. Two alternating runs of 10 s.

| CPU for each scan, µs | Coordinator | Four replicas | All nodes |
| --- | --- | --- | --- |
| The JSON log | 52, 53 | 24, 25 | 90, 91 |
| Replicated records | 48, 47 | 26, 26 | 87, 86 |

So the replicas pay about 2 µs, and the coordinator saves more than that. At this rate fixed costs dominate; 160,000 scans/s was not measured. [Tables](tables.md) add about 4 µs after 10 minutes.
No screen missed. The runs missed 5 and 1 sweeps before, and 9 and 0 after. The first run with the JSON log also reported late errors in its first second of warm-up.

## Not tried

Letting a screen's write wait for its join, so that a verdict is replicated when it is delivered. It would put the write after the join instead of beside it.
