# Uncommitted entries below an installed snapshot (K56)

**Found by** an independent tester (a model) of the replicated log. After a partition, a crash and two elections, an acknowledged ban was replaced by a change that had never been
committed, while every replica reported ready.

**Cause.** Raft discards a log whose entry at an installed snapshot's index has another term. Ratis keeps each segment that ends above that index, and later sends its entries as the
leader. The uncommitted tail was long because a partitioned leader appended a marker for each rejoin request, and each flush postponed its check for a majority.

**Fix.** Just before Ratis publishes a verified snapshot, the replica truncates a contradicting log at the snapshot's index, so that Ratis purges the rest. At each start it deletes the
segments that the snapshot covers, and a log that contradicts it, which also cleans disks of earlier releases. A leader has one pending marker for each replica.

**Rejected.** Truncating down to the commit index: a follower does not know all that is committed, so a failed installation would lose acknowledged entries. One pending marker in
all: a peer that cannot receive would starve the others.

**Tests.** `RaftRulesIT.snapshotDiscardsALogThatContradictsIt` and `leaderWithoutAMajorityAppendsOneMarkerForRepeatedRequests`, and
`FileRecoveryIT.discardsTheLogThatAnInstalledSnapshotReplaces`.

**Cost.** None in formats or messages. A change that an earlier release has already lost is not recovered.
