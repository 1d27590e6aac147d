# Read errors kept replicas down (K36)

**Found by** an independent tester (a model) of the scan storage.

**How it showed.** After 2 s of read errors on intact segments, sweeps failed until a restart, with a report of lost scans. A replica with an unreadable
journal or state copy never became ready. A zeroed or truncated `node.id` prevented a start.

**Cause.** A segment that failed once while it was loaded was never read again. The other files had no handling of read errors at all.

**Fix.**

| Unreadable | Handling |
| --- | --- |
| A segment | It is read again each second until peers have replaced its rows. If that succeeds, the store reloads and forgets the damage |
| One state copy | The other is used, and both are rewritten. Without an intact copy the node retries, and names the file |
| The journal | The node retries each second, and leaves the file as it is. Once N − W + 1 peers report intact disks, it durably marks its rows as lost, deletes the journal and merges |
| `node.id` | It is rewritten if what is left is a prefix of the node's id without the final line break |

Deleting an unreadable journal at once was rejected. It may hold the only copy of a commit, so a passing error on a single replica, or on W at once, would have become a real loss.

A second tester (a model) then found that a segment stayed marked as repaired after its read error had passed. Later merges relied on its rows, and its next damage
was ignored, so a sweep answered 200 with 0 of 100 scans. A load that finds more rows than the manifest records now raises the record before any merge.

**Tests.** `ReadErrorTest` and `DataDirectoryTest`.

**Cost.** A node acknowledges no write while it waits for its journal.
