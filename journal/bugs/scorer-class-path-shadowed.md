# A scorer did not run the code on its class path

**Found by** an independent tester (a model) of plain use. A scorer that shipped commons-lang3 3.8.1 scored 900 in a plain JVM and 0 in the cluster, so a parcel cleared.
A scorer that found its features with `ServiceLoader` found none, with the same result.

**Cause.** The scorer's class loader asked the node's first, which has all of Shunt's libraries. It was also never the thread's context class loader.

**Fix.** Only the JDK and `io.shunt.api` come before the scorer's class path, which is the context class loader in the constructor and in each call.
If the scorer has its own copy of a service's interface, the node's providers of that service are hidden, since they implement the other copy.

That changes scores, so every version with a class path has a new digest. Under the digest of 0.2.0, a worker loads the scorers as 0.2.0 did, and no result mixes the two during an upgrade.
`shunt rules test` follows the active digest.

A class that the scorer lacks still comes from the node. Hiding those would break scorers that were compiled against `shunt.jar`.

**Test.** `ScorerClassLoaderTest`, with real scorer processes.

**Cost.** An upgraded cluster with scorer classes needs one `shunt scorers activate`. Its workers hold both versions until they restart after that.

**On real processes,** both of the tester's cases now score 900. A cluster of 0.2.0 whose scorer looks at its context class loader gave 2,000 `clear` before the upgrade, after it, and with an emptied worker.
After the activation it gave 2,000 `block`, under the new digest.

## A regression at the upgrade

An independent tester (a model) of this fix had a scorer with its own slf4j-api that used Shunt's Logback. It loads only in the old order, so every worker exited at the upgrade, before any activation.
A worker that has the copy from 0.2.0 now starts without the new version, which then cannot be activated (`ScorerVersionsTest.startsOnTheLegacyCopyOfAScorerThatLoadsOnlyParentFirst`).
A worker without that copy tries the old order once, which costs one more start of a scorer process, and exits only if that fails too. It then makes the copy like any other (`scoresOnAnEmptyDiskWithAScorerThatLoadsOnlyParentFirst`).
In a new cluster, such a worker stays unready and reports no digest, so the catalog adopts none that cannot load.
