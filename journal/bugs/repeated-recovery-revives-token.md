# A repeated recovery revived a token that 0.2.0 had revoked

**Found by** an independent tester (a model) of the catalog. A first recovery missed the only nodes that knew of the revocation. After the repeat with all nodes running, the token still got 200.

**Cause.** The merge added every token of the first recovery that the late node did not list as revoked, and 0.2.0 kept no such list. The token could come from the cluster file, from an older record or from a trusted disk.

**Fix.** A recovery that misses a node notes the tokens that it starts with. One of those that the late node lacks counts as revoked.

**Rejected.** Noting only the cluster file's tokens, which misses the other two sources.

**Tests.** In `CatalogRecoveryTest`: `repeatedRecoveryDropsAFileTokenThatRelease020Revoked` and `repeatedRecoveryDropsARecordedTokenThatRelease020Revoked`.

**Cost.** 8 bytes for each token in the topology of such a catalog. A token of the cluster file that was never valid in the late node's history is dropped too, and so are the new tokens if it was an operator's.
