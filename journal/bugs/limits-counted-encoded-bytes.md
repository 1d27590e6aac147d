# Limits counted encoded bytes, not what a node holds (K21, and the recalls of K26)

Found by independent testers (models) of the rules and of overload. Sweeps with a valid `where` ended all four replicas of a group, valid rules
ended the workers or the catalog, and overlapping recalls ended a coordinator.

**Cause.** Every limit and cache counted encoded bytes. A parsed list of short names takes several times that. U+FDFA has 18 characters after
normalization, and a name with many hyphenated legal forms has a variant for each, so a compiled item can take hundreds of times its size.

| Holder | Fix |
| --- | --- |
| Any expansion of untrusted items | `Phrases` stops at a byte limit, inside an item too |
| The catalog | `CompiledSizes` limits a new rule and the whole version. Each version records its size, so a change measures only the rules that it touches. Small changes have a reserve |
| A worker's versions | Even a small change can copy the index. Before a build, the worker drops superseded indexes until the held ones take a third of its heap, and waits if none may go yet |
| An intake node's caches | `PageFilter` counts compiled bytes, and also holds the deltas. A `where_id` names an encoding, not a predicate. A `where` past 8 MiB fails its sweep with `LIMIT_EXCEEDED` |
| An intake node's queue | A task counts its parsed `where`, and large ones get half of the queue. Cancelled slices leave the queue |
| A coordinator's deltas | It compiles within a reservation, and if that is too little, extrapolates from the forms that fit and starts again. The compilation ends with its query. A delta that is large when compiled is not sent to the replicas. The parts of one recall in one process share it |
| A coordinator's requests | A sweep reserves its parsed `where` and its proposal |

## Options rejected

- **A limit in `RuleValidator`,** or fewer variants: the first makes stored versions unloadable, and the second clears banned parcels.
- **A limit on each rule's ratio of compiled to encoded size.** It needs no state, but a short ordinary name with `&`, a comma and a legal form has a ratio that no whole catalog may have.
- **Measuring the base version on each new leader.** An urgent ban after an election would wait for the whole catalog to compile.
- **448 MiB for a version.** By calculation it would refuse 60 MiB of names like `Abc, Def`, which 0.2.0 served. For 576 MiB to fit, a store's text is now in chunks: one `StringBuilder` needs three times its content while it doubles.
- **Reserving 21 times every delta.** It was tried. On a busy machine, a preview of 20,000 rules then got `OVERLOADED` with 936 MiB reserved and no other client. Most of that was [abandoned parts](early-cancellation.md), but it also left room for only one large delta.
- **Compiling a `where` on the coordinator** to check its size. That would be work on its event loop for each sweep.

## On real processes

With default heaps on two to four shared cores, no node exited under: 60 MB of inverted names, of origin lists or of short keywords; 15 MB of U+FDFA; 400,000 rules;
replacements, small bans, 12 overlapping recalls and a worker's restart on each of those; or bursts of 200 sweeps with large and oversized filters beside 30 recalls.
A rule past the new limit that 0.2.0 had stored loaded after the upgrade, and took a small ban.

A separate JVM that merged two indexes at the very limit did exhaust 2 GiB, while the tree's array grew. The builder now allocates that array once, and the three layouts that were tried fit.

## Tests

`CompiledSizesTest`, `IndexSizeTest`, `LargeFilterTest`, `PageFilterTest.evictsByCompiledSize` and `WorkerTest.countsAWhereByItsParsedSizeAndLeavesRoomForScreens`.

## Cost

- `StoredVersion` has a new optional field, and `ScanPage` a new status. The first change after the upgrade compiles the whole catalog once. Every change also compiles the rules that it replaces.
- With a very large catalog, a change can wait 3 s for a worker to drop the superseded version, and queries pinned to that version lose it earlier.
- A coordinator compiles only one to three very large deltas at a time, and refuses further recalls across them with `OVERLOADED`.
- A stored version that exhausted the heap of 0.2.0 by its text alone still does. A rollback replaces it.
