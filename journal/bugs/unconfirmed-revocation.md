# A revocation applied, but got `OUTCOME_UNKNOWN` (N64)

**Found by** the project's own list of caveats. It takes most nodes outside the catalog being down.

**Cause.** An acknowledgement promises that no recovery undoes the revocation, and that needs most witnesses. The revocation does not wait for them, because a stolen token must stop working.

| Option | Outcome |
| --- | --- |
| Acknowledge once every replica has it | 0.3.0 did. Old disks and a recovery then [revived tokens](../decisions/catalog-generations.md), because the witnesses that returned had no record |
| Hold the revocation until the witnesses return | The answer would be exact, but the token would work meanwhile |
| Tell the caller which part is unknown | Done |

**Fix.** The coordinator pins while a revocation waits. If the token is gone at the timeout, the error says that it is revoked, and what a recovery could do. It ends 500 ms early, because on real processes the client's own timeout hid the first version of that error. The code stays, since a success would be a false promise.

**Test.** `UnrecordedChangeTest.unrecordedRevocationReportsThatItIsInEffect`.

**Cost.** One more pin for each revocation.
