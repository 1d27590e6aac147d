# A coordinator's hung or full disk held its results (N35)

**Found by** an independent tester (a model).

**How it showed.** A large result waited for the disk or failed. After 15 to 30 s of a hang no mapped file was left, and every result waited.
The Java client and forwarded screens then moved away, but plain HTTP sweeps, large screens and a lone coordinator had no other path.

**Cause.** A verdict needs a record that survives its process, and the local spool was the only place that counted. A replica group's confirmation is stronger.

**Fix.** If the spool fails, or has not written a file within 50 ms, `DirectWrite` ships the remaining records from the heap, and the result waits for their confirmation.
If no group takes them, the result waits for a slow disk or fails with `cause=decision_log`, as before.

| Option | Outcome |
| --- | --- |
| Forward every request to another coordinator | Not built. It needs a second coordinator, and a result that is ready would be computed again |
| Keep using old mapped files | Not built. A store to a page that is being written back blocks the event loop and every safepoint |
| Race the disk and the replicas for the whole result | Not built. A slow disk would double the records of each large result |
| **One path at a time** | Chosen. Only the file that was being written can be shipped twice, with equal `decision_id`s |

**A first version** never left the direct write once its frames were held for a group that had just failed. An independent tester (a model) showed a screen that timed out after a disk stall of under a second.
After 200 ms without a confirmation, the result now also starts again in the spool, and the first to finish counts.

**Measured** on real processes, with writes to the spool blocked for 42 s. Before, all 6 screens of 5,000 scans and 9 of 45 small ones timed out. After, all 113 were answered, and the feed had each of their 60,101 records after a SIGKILL.

**Tests.** `FileSpoolTest.recordsInAReplicaGroupWhileTheDiskHangs` and the three after it.

**What remains.** A coordinator whose spool is full and that reaches no replica group has nowhere to record. It is not ready, and the Java client, the gateway and forwarded screens leave it.
