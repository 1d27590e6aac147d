# An empty catalog that heard no survivor took itself for new (K58)

**Found by** an independent tester (a model). A revoked `admin` token published rules, version 1 meant other rules, and a sweep omitted an
added station. It took lost disks with survivors that started 14 s late, or "Start a new history" during the upgrade from 0.1.0.

**Cause.** The survey counted answers from empty disks towards its majority, and a disk of 0.1.0 has no witness record. A late survivor then
replaced its record with the new catalog's.

**Fix.**

1. The survey ends when every node has answered, or when most nodes have answered *with a record*. `--trust-catalog-disk` overrides that.
2. A node writes an empty record before any other data. Files in `scans/` or `decisions/` without a record, or an unreadable record, thus prove
   an earlier cluster. If that is all that the survey finds, the file's operator tokens can only monitor and restore with `--version-floor`, which
   replaces them. Nothing is purged until the backup supplies the retention.
3. The topology names the nodes that the survey missed. One of them with a later or unrelated record keeps it, ignores the new topology, and stops every
   replica. The next recovery waits for all nodes, takes that node's topology, and applies the revocations of both histories.

An unreadable witness file no longer prevents a start (the "Also" of K36).

| Option | Outcome |
| --- | --- |
| Wait longer than 10 s | Rejected. Survivors can be later still |
| Only let a late survivor stop the catalog | Rejected. The revoked token works until it starts |
| Let any node with an unrelated record stop the catalog | Rejected. A machine that moves in from another cluster would stop the belt |
| Treat a station without a group as proof of an earlier cluster | Rejected. It misses every cluster that never added one |

**Limits.** With no surviving disk, or only those of nodes that the cluster file omits, nothing tells a recovery from a first start. In case 2, a
revoked operator token of the cluster file can still read the status and run the restore, because no other credential is left.

**Tests.** In `CatalogRecoveryTest`: `emptyCatalogWaitsForSurvivorsBehindAMajorityOfEmptyDisks`, `lateSurvivorStopsTheCatalogUntilARecoveryIncludesIt`
and `disksWithoutARecordPermitOnlyARestoreThatReplacesTokens`.

**Cost.** A first start needs every node of the cluster file, or the override, instead of most. Witness format 2. The topology keeps 8 bytes for each of the
last 1,000 revocations.
