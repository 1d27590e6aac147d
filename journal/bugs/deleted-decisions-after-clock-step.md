# A deleted verdict was outside the gap after a backward step of the clock

**Found** by reasoning about [the gaps of rotation](decision-gaps.md), and then reproduced.

**How it showed.** A coordinator logged a verdict, and its clock was stepped back by 10 minutes. After rotation had deleted the verdict's file, a search returned neither it nor a gap that covered its time.

**Cause.** The gap for deleted files ended at the first remaining record, which is now earlier than the deleted ones.

**Fix.** Each header has `previous_files_end`, the latest time of any earlier record, deleted ones included. If the oldest file's is later than its first record, a search reports the span between them as a further gap.
Recording the time only at a deletion was rejected, because a crash or a full disk can come between the deletion and the next header.

**Test.** `DecisionGapTest.coversADeletedVerdictFromBeforeABackwardStepOfTheClock`.

**Cost.** Creating a file reads both ends of the previous one. After a clock that was far ahead, searches report that gap until the oldest file has reached the wrong time.
