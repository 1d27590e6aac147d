# Peers served a trusted log before its recovery

**Found by** an independent tester (a model) of the fixes of K33 and K59. One survivor started with `--trust-catalog-disk`, and two empty replicas copied its log and served it during its survey. An older version was
served and a revoked token worked. A new ban was acknowledged under a used number, and the recovery then discarded it.

**Cause.** The need for a survey was a flag of one process. Since empty replicas can elect a trusted one, those without the flag can be a majority.

**Fix.** The log already shows the override, whose election raises the term to the wall time in milliseconds. The state now records the term of its last survey, and a starting replica whose log is 10,000 terms
beyond that surveys too. This also covers a trusted replica that restarts without the flag before its recovery.

A "recovery pending" command was rejected, because the leader can crash after its peers have its first entry and before they have that command.

**Tests.** In `TrustedDiskTest`: `replicasWithoutTheOverrideServeItsLogOnlyAfterARecovery` and `laterStartsNeedNoSurvey`.

**Cost.** One survey at the upgrade of a catalog that has used the override, and one at the first start after 10,000 elections.
