# Different scorer settings shared a digest (K63)

**Found by** an independent tester (a model) of the open leads. `{region: "north, weight=900"}` was corrected to
`{region: north, weight: "900"}`. Halfway through the restart, one sweep had 1,009 `clear` and 991 `block` under one digest.

**Cause.** The digest hashed `TreeMap.toString()`.

**Fix.** Scorers with settings get a second hash over the old digest and each name and value with its length. Catalogs keep the digest of
0.2.0 until the next activation. A worker resolves it through `scorers/` first, where the manifest has the real settings, and reports its
configured scorers under the old digest if they are the same. It loads them once, unless they have a [class path](scorer-class-path-shadowed.md).

Keeping the old digest for settings without `, ` or `=` was rejected. The corrected settings above are of that kind, so on an upgraded
cluster they would still take the stored digest and replace its copy.

**An empty disk** has no manifest, and at first took the old digest to mean its own settings if they hashed to it, which still mixed scores. If its settings
print with more than one `=`, the worker now asks the others in turn for an exact hash of their copy, and scores only if that equals its own. A damaged copy is replaced in the same way.

| Option | Result |
| --- | --- |
| Refuse on every empty disk | Rejected: any two settings print like one, so no new worker of such a cluster would score |
| Replace the digest in the catalog at the upgrade | Rejected: it would also give data files their names, and so can change scores without an activation |

On real processes upgraded from 0.2.0, an emptied worker scored with unchanged settings, and not with edited ones. All 2,000 scans stayed `clear` until the activation.
If no worker has a copy, nothing scores until `shunt scorers activate`. The wire protocol has two more messages.

**Test.** `ScorerVersionsTest`, with a directory that 0.2.0 wrote.

**Cost.** An upgraded worker whose scorers have settings keeps two copies of them on disk until the next rollout. The format stays 1.
