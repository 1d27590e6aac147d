# 48 partitions of the feed do not catch up with 100 groups

**Found by** a model's measurement at the brief's size.

**Symptom.** They read 25,000 to 65,000 records a second, while 40,000 were written.

**Cause.** Each partition read and parsed every block with a row of its group, and visited the extents of all groups.

**Fix.** A replica caches the groups and partitions of each block that it has read, and lists decision extents by group. [The decision](../decisions/readers-of-records.md#48-partitions) has the options and measurements.

**Cost.** Up to 32 MiB of an intake node's heap once a partitioned feed is read, and a reference for each decision extent.

**Test.** `PartitionIndexTest`.
