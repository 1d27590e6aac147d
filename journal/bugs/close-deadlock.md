# A replica never reopened its log after a full disk

**Found by** an independent tester (a model) of the catalog, who also took the thread dump.

**Cause.** Ratis 3.3.1 closes its log under the write lock, and there joins the thread that evicts cached segments. That thread takes the same lock, and wakes when a new term starts a segment, which is the write that fails on a full disk.

**Fix.** `RatisServer` takes that thread from Ratis by reflection when the log opens, and interrupts it itself. Ratis's unreleased code has fixed the order.

**Rejected.** Stopping the thread just before the close: Ratis also closes itself. A timeout on the close: the stuck server keeps the directory's lock.

**Test.** `RatisLogIT.closesWhileTheLogEvictsItsCache`. **Cost.** Two private fields of Ratis, which each start checks.
