# The console hid faults and failed loads (K54)

**Found by** an independent tester (a model) in a browser.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A `not_scoring` worker was a blank gap | That health had no color, and the details omitted `scorer_problem` | Both, and a legend entry |
| A forwarded query was listed up to three times, or had "no timeline" | Each coordinator's record counted as a query, and the newest is the caller's, which has no trace | Records are merged by id, and the console shows every trace |
| A deadline that the caller never set | It was the time that one attempt had left | It is labelled so, for each attempt |
| On a phone, a failed search looked empty | The error was only in a banner at the top | It also replaces the result |
| Failed loads stayed failed | Only the overview was polled | Loads that failed for a transient cause are repeated each second |
| Next threw on an empty catalog | The buttons started enabled | They start disabled |

**Tests.** `ConsoleIT`, `ConsoleFaultIT` and `CoordinatorAdminTest.listsAForwardedQueryOnceAndPutsATraceFirst`. `ConsoleIT` required an empty result after a failed search, and now requires the error there.
