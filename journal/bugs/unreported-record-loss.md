# Three faults of the stored records, found by reading

Each was first reproduced by the named test.

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| After `accept-loss`, or a recovery of the catalog that may have lost stations, lookups and the feed omitted records without a gap | Nothing recorded the acceptance | A replica saves its time for each group, and peers adopt it, so it outlasts that node. The catalog keeps the time of its recovery | `DecisionLogTest.*IsAGapUntilTheRetentionHasPassed` |
| A group's only replica never became ready after a restart | A table's write and its deletion both failed. The retry began at a later segment, so a start found the partial file without any of its segments, and took it for a damaged table | No job starts until the failed file is deleted | `TableTest.failedTableThatCannotBeDeletedIsNotLeftBesideItsReplacement` |
| The gap of a crash in a coordinator's first 10 s had no start | The marker was saved only periodically | Its first value is saved at once, within a second of the start | `FileSpoolTest.gapOfACrashSoonAfterTheFirstStartHasAStart` |

A gap row, written by the replica that accepts the loss, was rejected: it needs a feed time beyond every cursor, which a group that has lost its disks cannot know.
