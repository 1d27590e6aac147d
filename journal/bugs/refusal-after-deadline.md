# The refusal of a large screen outlasted its deadline

**Found by** an independent tester (a model). With a full upload budget and no catalog majority, a gateway answered 16 of 16 screens of 500 scans and `deadline_ms` 150 with 503 after
1.005 to 1.034 s, which breaks P6. With an empty budget it took 0.141 to 0.150 s.

**Cause.** A body over 16 KiB is refused by its `Content-Length`, before its deadline is known. `ActiveRequest.writeRefusal` then waited for a majority for `MajorityCheck.TIMEOUT`, and the body was
discarded unread. The wait came with [overload-without-majority.md](overload-without-majority.md). A chunked body that was refused halfway had the same wait.

**Fix.** `DeadlineScanner` reads `deadline_ms` from both ends of every query's body, kept or discarded, and across chunk boundaries. The wait ends after half of the time that is left.
A caller that waits for `100 Continue` never sends its deadline, so 150 ms is assumed. The case now takes 88 to 92 ms on real processes, with the field first or last.

**Cost.** That caller gets 503 instead of 429 if the majority takes over 75 ms to answer.

**Test.** `ActiveRequestTest.refusesALargeScreenByItsDeadlineWithAFullUploadBudgetAndNoMajority` reads the timer's delay from an embedded channel.
