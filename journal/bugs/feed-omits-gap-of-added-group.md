# The feed omitted the gap of an added group (K120)

**Found by** an independent tester (a model). A consumer could not reach a new group until its records had expired, and then caught up without a gap.

**Cause.** A group without a position counted as that of a new consumer, which starts at the oldest record.

**Fix.** A cursor keeps the time up to which it knew all groups, which is the position of any other group. The time of the first request would not do: a new group inherits the watermark of its nodes, so every added station would give an old cursor a gap.

**Test.** `GapTest.expiredRecordOfAnUnreadGroupIsAGap`.

**Cost.** 10 bytes in a cursor.
