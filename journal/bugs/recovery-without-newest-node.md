# A recovery that missed a node served a lower version

**Found by** an independent tester (a model) of the catalog. Version 2 was acknowledged, and the nodes that knew of it were down during a restore or an override. The catalog then served version 1 with no report, even after they returned.

**Cause.** The rules were published under a new number only if an answering node knew a later version. A late node stops the catalog only for a version above the skipped numbers.

**Fix.** A recovery that misses any node publishes the rules under a new number, with a comment that later changes may be lost. A late node that knows such a version logs it.

A developer (a model) found a second cause by reading. An override skipped no numbers if the previous recovery had missed the same nodes, so a number could be used again. Each override now counts by its term.

| Option | Outcome |
| --- | --- |
| Let the late node stop the catalog | Rejected. The lower version is served until it returns, and it has no rules that a repeat could bring back |
| Publish again only if a coordinator is silent | Rejected. A coordinator's disk can be old too |

**Tests.** In `CatalogRecoveryTest`: `restoreSupersedesTheVersionsThatASilentNodeMayKnow`, `overrideSupersedesTheVersionsThatASilentNodeMayKnow` and `secondOverrideWithoutTheSameNodeUsesNoVersionAgain`.

**Cost.** While a node is down, a recovery adds a version even if nothing was lost. A change with the earlier `base_version` then gets `VERSION_CONFLICT`.
