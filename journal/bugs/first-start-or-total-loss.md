# A first start cannot be told from the loss of every disk

**Found by** independent testers (models). After the loss of every disk, a revoked token of the cluster file works until the restore. And since [late survivors](late-survivors.md) count, a first start needs every node.

**Cause.** A node's inputs are its cluster file, secrets, flags, disk, clock and messages. A revocation changes only disks. So two pairs of situations have the same inputs, and must end alike:

| One situation | The other | Conflict |
| --- | --- | --- |
| A first start | The file's token was revoked, and then every disk was lost | The token must work in the first, and must not in the second |
| A first start with some nodes down | Every disk was lost, except those of the nodes that are down | The catalog should serve in the first, and must not in the second |

Disks of 0.1.0 record no revocation, so they are the same whether or not there was one. A fix therefore needs an input from outside: a changed file, or a statement by the operator.

**Fix, in part.** With `--dir`, `shunt token revoke` removes the token from the cluster file. If that leaves no operator, it adds a new token, which is valid only after the loss of every disk. For a first start
with nodes down, the operator's statement is `--trust-catalog-disk`. [Stale disks](unrecorded-changes.md) no longer revive a token.

| Option | Outcome |
| --- | --- |
| Require a flag or marker at every first start, and otherwise admit only a restore | Rejected. It breaks each documented deployment, and the revoked token could still take the cluster over with a backup of its own |
| `cluster init` writes a permit, which the first start deletes | Rejected. Nodes cannot write their configuration, and a lost machine is rebuilt from the copy that has the permit |
| Let the file's tokens, or a permit, expire | Rejected. It is wrong on both sides of any duration: a first start can be late, and a loss early |
| Tolerate a small share of silent nodes | Rejected. The survivors of a fire can be one rack, which is also the last to start |
| Let the file's tokens do only what a restore needs | Done over disks of 0.1.0, which prove an earlier cluster. With no disk left, it would restrict every first start too. It is no full fix either: a restore needs only a backup, which anyone can make, and returns a new `admin` token |
| Over disks of 0.1.0, accept only a new credential from a replica's disk | [Done](revoked-token-restores.md), in place of the previous row. With no disk left, every first start would need it too |
| Check the caller's token against the backup | Rejected. The caller supplies the backup |
| Overwrite `admin.token` with the new token | Rejected. Operators put the revoked token's successor there |

**Tests.** `DisasterRecoveryIT.restoreWithoutSurvivorsNeedsFloorAndReplacesTokens`, which used to restore with the revoked token. In `CatalogRecoveryTest`: `newClusterStartsUnderTheOverrideWhileOneNodeIsDown`, and the
expected failures `revocationSurvivesTheLossOfEveryDisk` and `newClusterStartsWhileOneNodeIsDown`.

**Cost.** None.

**A second attempt (N26)** let an empty catalog start once most nodes had answered without a record, and the others had been silent for 10 s. `newClusterStartsWhileOneNodeIsDown` then passed, and
`emptyCatalogNeedsAForcedRecoveryIfMostWitnessesAreEmptyToo` failed: the catalog took itself for new, although the silent node had the record of its predecessor. These are the two situations of the second row above, so the attempt was undone.
The operator's statement is now `shunt catalog recover --force`, which the replicas' status names, or a cluster file without that node.
