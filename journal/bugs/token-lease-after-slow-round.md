# A ready coordinator lost its token lease after a slow round

**Found by** `DisasterRecoveryIT` on a loaded machine. Shortly after every node was ready, a revoked token got 503 instead of 401, as [before](ready-without-token-lease.md).

**Cause.** A lease lasts 1.2 s from the start of its round. In the failing run, the coordinator's first rounds took 0.8 s. A requested pin makes the next refresh, at 1 s, seem needless, so there was no lease from 1.2 to 1.5 s.

**Fix.** After a refresh, or in place of a skipped one, the coordinator starts a round if the lease would end before the next refresh is answered.

**Test.** `TokenRevocationTest.leaseOfASlowFirstRoundIsRenewedBeforeItExpires`, which failed before the fix.

**Cost.** At most two more rounds in 500 ms, and only after a slow round.
