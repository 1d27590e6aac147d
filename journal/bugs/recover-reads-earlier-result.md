# A forced recovery deleted its only token (K141)

**Found by** an independent tester (a model).

**How it showed.** After an interrupted `catalog recover`, a forced one reported the first one's refusal and deleted its token file. The replica then ran it, and revoked every other token.

**Cause.** The command took any result file for its own.

**Fix.** A result that exists beside the command's request is an earlier one. The replica deletes it before it takes the request, and so does the command, for replicas of 0.5.0. A lock excludes a second command, and a signal withdraws the request.
A request id would have needed the same logic for replicas that do not return it.

**Test.** `RecoveryFilesTest`.
