# The override kept a revoked operator's new tokens, and lost its successor

**Found by** an independent tester (a model) of [the recovery from diverged old disks](diverged-old-disks.md): the lost successor on real processes, and the new tokens by reading.

**It showed as** follows. `admin` is replaced and revoked. Every replica then serves from an older disk, where `admin` creates tokens. After the override those tokens work. Without a current disk, or if one of them is an operator's, the successor does not.

**Cause.** The old disks' topology has the higher epoch and wins. The recovery applied only the other history's revocations, and the witnesses had overwritten that history's tokens.

**Fix.** A witness keeps its previous tokens while its topology lacks a revocation. If a recovery applies an operator's revocation, it also revokes the tokens that the other history lacks. If no operator remains, it adds those of the other history.

**Open.** If the old disks also revoked that operator, they look like a continuation of the other history, and their tokens stay. If each history revoked an operator that the other kept, and they share none, the higher epoch keeps its operators. `overrideDropsTheTokenOfAnOperatorThatBothHistoriesRevoked` is the expected failure. Recording each token's creator would resolve the first case.

**Tests.** In `TrustedDiskTest`: `overrideDropsTokensThatARevokedOperatorCreatedOnOldDisks` and `overrideKeepsAnOperatorWithoutTheCurrentDisk`.

**Cost.** Such a recovery also drops the tokens that a valid operator created since the split, and logs their names. One field in the witness record.
