# A failed log write ended the leader's process

**Found by** an independent tester (a model) of power loss. A write error shortly before Ratis's periodic leadership check made the leader exit, although a replica promises to retry.

**Cause.** A failed write closes the log. The leader's event thread then throws when it reads the log, and a node halts on any uncaught exception.

**Fix.** Ratis's threads run in a group whose handler reopens the log after an exception. An `Error` still halts the node. Catching it in that one thread would need a change to Ratis.

**Test.** `RatisLogIT.uncaughtExceptionInARatisThreadReopensTheLog`.

**Cost.** None.
