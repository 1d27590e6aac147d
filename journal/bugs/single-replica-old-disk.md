# A single catalog replica served an old or corrupt log

**Found by** an independent tester (a model) of the fixes to the replicated log. After one flipped bit, or on an earlier copy of its disk, the only replica was ready without an acknowledged
ban, and reused its version number.

**Cause.** A replica without peers skipped the check of its disk, and a corrupt entry in the last segment counts as the log's end.

**Fix.** After applying its log, the replica asks the other nodes for their records. It stops if one has a higher version or epoch, and names the override. It waits for a majority, or
for 5 s after the first answer.

**Rejected.** Comparing log positions: a single replica elects itself at each start and its term does not jump under the override, so a recovered disk would still look old. A timeout from
the start: the other nodes may still be warming up.

**Test.** `RatisLogIT.singleReplicaOnAnOldDiskServesOnlyAfterTheOverride`.

**Cost.** A restarted single replica is not ready until another node runs. A change that no answering node had recorded still went unnoticed, until [both needed a majority](unrecorded-changes.md).
