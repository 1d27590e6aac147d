# A repeated recovery dropped tokens

**Found by** an independent tester (a model), who saw it once. A developer (a model) then found three causes by reading, and reproduced each on the virtual clock.

| Cause | Fix |
| --- | --- |
| Only a node that had met the recovered catalog counted as a conflict. A second late node with a later record was ignored, with its tokens. Alone, it lost its revocations too | The survey compares each record with every topology that it has received |
| If the revocations left the late node's history without an operator, the other history's tokens replaced all of its tokens | They are added |
| Tokens that were created between the two recoveries were always dropped | They are kept, unless an operator token that the late node knows as revoked was valid meanwhile |

Keeping those too was rejected: the holder of the revoked token could have created them. Revoking that token again would hide this, so a recovery notes where its own revocations start. The replica logs each dropped token.

**Tests.** The four `repeatedRecovery…` tests of `CatalogRecoveryTest`.

**Cost.** 9 bytes in the topology of a recovered catalog.
