# No recovery replaces a lost recovery token

**Found by** a developer (a model), from a lead, in the simulator only. After an override, the only `operator` token can be [a file on one replica](revoked-token-restores.md).
If that file is lost, neither another override nor a start on empty catalog disks writes a new one.

**Cause.** `RevokedTokens.needsRecoveryToken` counts the lost token as an operator, and an empty catalog inherits it from the other nodes.

**Open.** Replacing it at every override was not tried. That revokes a token which may be in use, and a later merge of two histories drops the tokens that a revoked one created.

**Test.** The expected failure `TrustedDiskTest.knownIssueNoRecoveryReplacesALostRecoveryToken`.
