# The override kept a revoked operator's new tokens, and lost its successor

**Found by** an independent tester (a model) of [the recovery from diverged old disks](diverged-old-disks.md): the lost successor on real processes, and the new tokens by reading.

**It showed as** follows. `admin` is replaced and revoked. Every replica then serves from an older disk, where `admin` creates tokens. After the override those tokens work. Without a current disk, or if one of them is an operator's, the successor does not.

**Cause.** The old disks' topology has the higher epoch and wins. The recovery applied only the other history's revocations, and the witnesses had overwritten that history's tokens.

**Fix.** A witness keeps its previous tokens while its topology lacks a revocation. If a recovery applies an operator's revocation, it also revokes the tokens that the other history lacks. If no operator remains, it adds those of the other history.

**Second fix.** If the old disks also revoked that operator, they looked like a continuation of the other history, and their tokens stayed. The topology now records each token's creator.
A token counts as revoked if another topology does not know it, and has revoked the nearest of its creators that it knows. That never holds within one history.

The rule is symmetric, so it can leave no operator. The leader then writes [a recovery token](revoked-token-restores.md) to its own disk.

| Option | Outcome |
| --- | --- |
| Compare the times of the creation and the revocation | Rejected. Machines on old disks may have wrong clocks |
| Keep the tokens of the log that the override continues | Rejected. Without a current disk, that is the revoked operator's history |

**Tests.** In `TrustedDiskTest`: `overrideDropsTokensThatARevokedOperatorCreatedOnOldDisks`, `overrideKeepsAnOperatorWithoutTheCurrentDisk`, `overrideDropsTheTokenOfAnOperatorThatBothHistoriesRevoked`,
`overrideFollowsTheCreatorsOfRevokedTokens` and `overrideDropsTheTokenOfARevokedOperatorThatRevokedTheOther`. `tokensOutlastTheirCreatorInASingleHistory` guards against false alarms.

**Cost.** Such a recovery also drops the tokens that a valid operator created since the split. If both histories replaced an operator, both successors are dropped. One field in the witness record,
and 21 bytes in the topology for each token and each recorded revocation.
