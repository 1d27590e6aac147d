# Settings in another order shared a scorer digest

**Found by** an independent tester (a model).

**How it showed.** A scorer took the first matching prefix among its settings. After a tool sorted the cluster file's keys, workers on new disks cleared a banned scan under the same digest.

**Cause.** The digest hashed the sorted settings, but the constructor got the file's order.

**Fix.** The order is in the digest: [settings-order.md](../decisions/settings-order.md).

**Test.** `FileScorerArchiveTest.eachOrderOfSettingsHasItsOwnDigestAndCopy`, `ScorerDistributionTest.aWorkerWithAnEmptyDiskKeepsTheActiveOrderOfSettings`.

**Cost.** A version with several settings is hashed twice. Under an earlier release's digest, such a version comes only from a worker's copy.
