# New damage to a repaired segment went unnoticed

**Found** by reading `SegmentManifest.isRepaired`, and then reproduced in a test.

**How it showed.** A segment lost its first block, and the loss was accepted. That block then became readable again, and the second, of the same size, was damaged. The only replica
was ready, and listed the range as complete without the second block's scan. With several replicas, the node would have vouched for its peers although it had lost rows.

**Cause.** The state recorded only how many bytes of a repaired segment were intact. The scrubber compared sizes too.

**Fix.** Both compare the intact ranges. A record of 0.2.0, which has only the size, gets its ranges at the next start.

**Test.** `ReadErrorTest.noticesOtherDamageOfTheSameSizeInARepairedSegment`.

**Cost.** A few bytes of state for each gap in a repaired segment.
