# Pending queries used up the client's buffer of unconfirmed scans

**Found by** an independent tester (a model) of the documented limits. With two replicas paused and a burst of screens, the Java client kept 29,856 of them for resending instead of 50,000. The others' `storeOutcome` failed.

**Cause.** The limit was compared with all active calls, including screens that had no answer yet.

**Fix.** It counts only the resends. New calls are still refused at 100,000 pending ones of both kinds.

**Test.** `StoreTest.keepsUnconfirmedScansBesideManyPendingQueries`. On real processes, the same burst now has 50,000 screens resent and stored.
