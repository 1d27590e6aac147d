# Different scorer settings shared a digest (K63)

**Found by** an independent tester (a model) of the open leads. `{region: "north, weight=900"}` was corrected to
`{region: north, weight: "900"}`. Halfway through the restart, one sweep had 1,009 `clear` and 991 `block` under one digest.

**Cause.** The digest hashed `TreeMap.toString()`.

**Fix.** Scorers with settings get a second hash over the old digest and each name and value with its length. Catalogs keep the digest of
0.2.0 until the next activation. A worker resolves it through `scorers/` first, where the manifest has the real settings, and reports its
configured scorers under the old digest if they are the same. It loads them once.

Keeping the old digest for settings without `, ` or `=` was rejected. The corrected settings above are of that kind, so on an upgraded
cluster they would still take the stored digest and replace its copy.

**What remains.** A worker on an empty disk has no manifest, and takes the old digest to mean its own settings if they hash to it. A mix
thus needs a digest from 0.2.0, such an edit, and an emptied disk before the next activation. Refusing instead would keep every new worker of an upgraded cluster from scoring.

**Test.** `ScorerVersionsTest`, with a directory that 0.2.0 wrote.

**Cost.** An upgraded worker whose scorers have settings keeps two copies of them on disk until the next rollout. The format stays 1.
