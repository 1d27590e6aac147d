# Two faults of the journal at a start

**Found by** an independent tester (a model) as leads from the code, and reproduced on the virtual clock.

| How it showed | Cause | Fix | Test in `DiskFaultTest` |
| --- | --- | --- | --- |
| A full disk with a truncated journal answered no read | The start's checkpoint needed space, and its failure ended the start | The failure is logged. The segment is synced by then, so the next start only repeats the replay | `answersReadsAfterStartingOnAFullDiskWithATruncatedJournal` |
| Rows that a node had listed were gone after power loss | A killed process had left their entry in the page cache. The next could not write the segment, and read them from the unsynced journal | The journal is synced first | `keepsRowsThatWereRestoredInMemoryThroughPowerLoss` |

The second lost no write that this node had confirmed, because a resend is written again. But a merge skips the rows that the node lists.

**Cost.** One sync in a start that cannot write its last segment.
