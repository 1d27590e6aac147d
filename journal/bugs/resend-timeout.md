# The client gave up on unconfirmed scans after 10 minutes

**Found by** a model that listed the promises and compared the documents. The contract says that the Java client resends until the write is confirmed.

**How it showed.** After a storage outage of over 10 minutes, `storeOutcome` failed and the client dropped the scans, although the default retention is an hour. Behind a gateway nobody learned of it.

**Cause.** `StoreCall` had a fixed timeout.

**Fix.** It resends until the coordinators confirm or refuse the scans, which they do when the retention ends. The buffer's limits are unchanged.
`shunt screen` still exits after 10 minutes, with `OUTCOME_UNKNOWN`, because its caller has the file.

**Cost.** `storeOutcome` can stay pending for as long as an outage lasts.

**Test.** `StoreTest.keepsResendingThroughALongOutage`, which replaces the test of the timeout.
On real processes, with every intake node stopped for 11 minutes after a gateway's screen, a later sweep found the scan; on 0.2.0 it did not. Each ran once.
