# A repeated recovery kept a revoked operator, or its tokens

**Found by** a developer (a model) who looked for [the same mistake](tokens-created-on-old-disks.md) elsewhere. An independent tester (a model) found the first cause too. Both showed on real processes.

**Cause.** If a revived operator token had revoked the other operators, the merge kept the tokens that it had created, to leave an operator. And if the first recovery had heard no survivor, an override ignored the late node, whose catalog id differs, so the revoked token itself stayed valid.

**Fix.** The merge revokes the tokens whose creator the late node had revoked, which may need [a recovery token](revoked-token-restores.md). The survey includes any node that the log's last recovery missed. A restore with `--version-floor` still replaces all tokens, whatever a silent node knows.

**Test.** `CatalogRecoveryTest.repeatedRecoveryDropsTheOnlyOperatorIfARevokedOneCreatedIt`.

**Cost.** To discard a late node's history, it must start on an empty disk under the override too.
