# A replica never reopened its log after its disk filled at the end of a snapshot

**Found by** an independent tester (a model) of the catalog, who also took the thread dump. The replica stayed at `opening the catalog log` with one thread in a busy loop, and advised emptying its intact disk.

**Cause.** A write of the log failed first, so the server was closing, and waited for the state machine's thread to apply the committed entries. That thread then threw, because it could not write the snapshot's digest.
In Ratis 3.3.1 a thread that has thrown applies nothing, and is stopped only if the close starts afterwards.

**Fix.** From the close on, `RatisServer` checks that thread by reflection every 100 ms, and stops it once it has thrown.

**Rejected.** Turning the digest's exception into a checked one: a failed read of an entry, or of a snapshot, has the same effect. A timeout on the close: the stuck server keeps the directory's lock.

**Test.** `RaftRulesIT.logReopensAfterTheStateMachineThrowsDuringItsClose`. **Cost.** Five private members of Ratis, which each start checks.
