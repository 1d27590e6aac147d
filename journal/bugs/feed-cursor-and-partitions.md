# The feed refused its own cursor, and its partitions overlapped (K125)

**Found by** an independent tester (a model). With 210 groups, the cursor exceeded the request line of 4 KiB. A repeated record landed in a random partition.

**Cause.** A cursor had 19 characters for each group. The partition was that of the row's random key.

**Fix.** A long cursor is packed, and the feed accepts a request line of 192 KiB. A row whose key says so is partitioned by query id. Changing the rule for all rows would lose records: two consumers at different positions could each leave one to the other.

**Test.** `FeedCursorsTest`, `DecisionRoutesTest` and `ReaderTest.everyCopyOfARecordIsInOnePartitionAfterTheFinalizationAndNoRecordIsLostAcrossIt`.

**Cost.** Packed cursors and the new rows wait for the finalization. Callers without a token can make the server buffer 48 MiB of long lines.
