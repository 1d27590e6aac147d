# Interrupted and corrupt snapshot transfers (K30)

**Found by** two independent testers (models), of the catalog and of power loss. A replica that was killed during an installation never caught up. A leader sent a corrupt snapshot
until the receiver's disk was full.

**Cause.** An installation is two renames and a purge, and Ratis recovers from a kill after neither rename. It never deletes a failed transfer, repeats one without a delay, and can compute
the digest from the corrupt file.

**Fix.** A start takes the newest published snapshot from either directory, and deletes the segments that it covers. A receiver keeps one transfer at most, and checks its records before it
replaces anything. A leader waits 100 ms between attempts. If its own snapshot is corrupt or missing, or it cannot read a segment, it writes a new snapshot from memory.

**Rejected.** Stopping that leader: its memory may be the only intact copy.

**What failed.** The rewrite at first waited for a new entry to commit. Another tester (a model) showed that this hangs when the receiver completes the majority
(`RatisLogIT.leaderReplacesItsDamagedSnapshotForTheReplicaThatCompletesItsMajority`).

**Tests.** In `FileRecoveryIT`: `discardsTheLogThatAnInstalledSnapshotReplaces`, `keepsThePreviousSnapshotAfterAKillBetweenTheRenamesOfAnInstallation`,
`corruptSnapshotWithAMatchingDigestReplacesNothing` and `keepsOnlyTheLastOfSeveralInterruptedTransfers`. Also `RatisLogIT.leaderReplacesItsDamagedSnapshotForAReplicaThatNeedsIt`.

**Cost.** A received snapshot is read once more.
