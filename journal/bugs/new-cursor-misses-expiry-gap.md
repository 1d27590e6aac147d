# A new cursor loses the records of an unreachable group without a gap

**Found by** an independent tester (a model). 0.5.0 has it too.

**Symptom.** A consumer started while one group had no write quorum. That group's records expired during the outage, and the consumer then caught up with neither them nor a gap.

**Cause.** For a group without a position, a cursor compares the purge watermark with one time for all such groups. A new cursor set that to the present, which is right only for groups that are added later.

**Fix.** If the first page leaves a group unread, the time is the start of the retention.

**Cost.** A consumer that first reaches a group more than the retention's grace after its first page can get a gap, even if the group had no record in the span that expired.

**Test.** `GapTest.recordFromBeforeANewCursorIsAGapOnlyIfItExpiresUnread`.
