# Rules were indexed with the cluster file's scorers (K3)

**Found by** an independent tester (a model) of the operator's tools. After two entries of `scorers` were swapped and the nodes
restarted, 106 of 200 verdicts were wrong under the right version and digest. After an entry was appended, every query failed with 500.

**Cause.** Scores travel by index. `RuleSubscription` resolved names with its own topology, which is the cluster file's until a
current replica answers, while any replica may serve rules. `RuleIndex` then kept that list, because it only accepted a longer one.

**Fix.** Each `VersionTransfer` carries the scorer names of the state that serves it, and the worker uses nothing else. That state
contains the version, and a name that a version uses never changes its index.

Waiting for an epoch above 0 was rejected: a worker with an old epoch has the same fault, once unused names can be removed and others added.

**The other uses of the cluster file's scorers.**

| Use | Outcome |
| --- | --- |
| `shunt rules test --dir` scored a published version with them | It now refuses if a rule needs a score and their digest is not the active one |
| A coordinator starts a screen before its pin arrives | It starts again if the pin has another digest, and the digest covers the order |
| `ScorerVersions`, `ScorerAdoption` | Both ignore epoch 0 |
| An empty catalog | It takes the scorers from the witnesses, if any survive |

**Test.** `ScorerActivationTest.indexesRulesWithTheScorersOfTheCatalogBeforeItsTopologyArrives`, and `ScorersIT` for `rules test`.

**Cost.** The names in each transfer. No stored format changes.
