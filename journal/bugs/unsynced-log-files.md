# Log files that were acknowledged but not synced

**Found by** an independent tester (a model) of power loss, and by the [review of Ratis](../decisions/ratis-review.md). A power loss dropped acknowledged entries in two ways.

| Cause | Fix | Test |
| --- | --- | --- |
| After a kill or a failed fsync, Ratis reads entries from the page cache and counts them as flushed | A start writes the last segment again and syncs it. A sync alone skips the pages that a failed fsync has marked clean | `FileRecoveryIT.syncsTheLastSegmentBeforeItAcknowledgesItsEntries` |
| Only the RPC layer synced a new segment's name, and a single replica has no RPC | The directory is synced before each flush, if its names have changed | `RatisLogIT.singleReplicaSyncsTheNameOfANewSegment` |

**Cost.** One listing of the directory for each flush, and one write of up to about 4 MiB at a start.
