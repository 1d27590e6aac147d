# The refusal of a large screen outlasts its deadline (open)

**Found by** an independent tester (a model). With a full upload budget and no catalog majority, a gateway answered 16 of 16 screens of 500 scans and `deadline_ms` 150 with 503 after
1.005 to 1.034 s, which breaks P6. With an empty budget it took 0.141 to 0.150 s.

**Cause.** A body over 16 KiB is refused by its `Content-Length`, before its deadline is known. `ActiveRequest.writeRefusal` then waits for a majority for `MajorityCheck.TIMEOUT`, and the body is
discarded unread. The wait came with [overload-without-majority.md](overload-without-majority.md).

**Not fixed.** The server could read `deadline_ms` from the first discarded chunk and shorten the timer.

**Test.** `ActiveRequestTest.refusesALargeScreenByItsDeadlineWithAFullUploadBudgetAndNoMajority` is an expected failure. It reads the timer's delay from an embedded channel.
