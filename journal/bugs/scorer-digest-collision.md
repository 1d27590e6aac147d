# Two scorer packages with one digest bypassed the second operator (N19)

**Found by** the project's own list of caveats. A birthday search on one core then found two class names with one digest in about eight minutes.

**Cause.** The catalog, the second operator and the workers knew a version only by 64 bits. An upload entered a worker's archive before any confirmation, and the archive kept the first copy of a digest.
So one operator could upload one package, have the other confirmed, and run the first on some or all workers.

**Fix.** A worker computes a SHA-256 of the content in the pass that gives the digest. The catalog records it at the publication, for the last 100 and all kept versions, and the second operator's request must have the same.
Workers load, keep and serve only that content. Versions from a cluster file have no recorded hash, so under `require_second_operator` an uploaded copy counts only if its hash is recorded. An upload never replaces other content.

| Rejected | Reason |
| --- | --- |
| A longer digest | It is in every task, score, decision record and user's script |
| A secret salt | The same scorers would have another digest in each cluster, and another than in the cluster file |
| The hash of the zip file | Workers repack a version |
| Only refusing an upload that collides with the worker's copy | Two workers can each get one of the packages |

**Tests.** With the real collision, in `ScorerDistributionTest`: `workersLoadOnlyThePublishedOneOfTwoPackagesWithOneDigest` and `anUploadDoesNotReplaceTheConfiguredVersionThatTwoOperatorsActivate`.
`TokenPolicyTest.otherContentUnderOneScorerDigestIsNoRepetition`.

**Cost.** 44 bytes of topology for each publication, from cluster version 7. A version that was published earlier gets its hash when it is published again.
