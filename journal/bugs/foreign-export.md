# Another cluster's export overwrote rules

**Found by** the developer (a model) of [the first fix of stale imports](import-undoes-change.md). An export of another cluster's version 2 was taken for
an edit of this catalog's version 2, and removed a ban with no refusal.

**Cause.** An export recorded only a number.

**Fix.** It also records the first 64 bits of the version's content hash, which chains all changes up to it and survives a restore. A file whose digest
differs, or whose version the history lacks, is older than the whole history. `GET /v1/rules` has the digest too, since its response is a rule file.

| Option | Result |
| --- | --- |
| `base_version=8-5f0c…` in one header | Rejected: programs parse that header, and 0.2.0 documents it as the last one |
| The catalog's id | Rejected: a restore into a new cluster changes it, although its exports stay valid |
| A further empty column before `base_version` | Chosen |

**Check.** With two clusters on real processes, one of them upgraded from 0.2.0: its CSV, JSON and HTTP exports were refused by the other, and accepted by itself, also
after a restore. So was its CSV export of 0.2.0. LibreOffice saved an export as CSV and xlsx in English, German and Japanese, and each import changed nothing.

**Cost.** A script that copies one cluster's exports to another needs `--overwrite`. Earlier releases cannot read the new exports.

**Tests.** `ImportConflictTest.refusesAnotherClustersExportOfAVersionWithTheSameNumber` and `RulesCommandIT.refusesAnExportWithAnotherDigest`.

## Exports of 0.2.0

They have no digest. The first argument was that each could be this cluster's own, but 0.2.0 cannot have exported a version that a later release created.

**Fix.** Every new version has the field `is_unversioned_import`, true or false, so its absence marks an old one. A CSV or xlsx file with all of an export's columns,
`base_version` and no `base_digest` is foreign if it names a new version.

Refusing every file without a digest was rejected. The manual of 0.2.0 lets a program write `base_version` into its own table, as `RulesCommandIT` does.

**Check.** On real processes, a CSV export of 0.2.0 removed a new cluster's ban before the fix, and is now refused. It still imports into its own upgraded cluster.

**Test.** `refusesAnOldExportOfAVersionThatThisReleaseCreated` in `ImportConflictTest`, where it failed before the fix, and in `RulesCommandIT`.

**Cost.** A new export from which only `base_digest` was deleted needs `--overwrite` or `--base-version`. The history shows the field for every new version.

**What cannot be fixed.** Two foreign files have the bytes of one that must import. Each has an expected failure in `ImportConflictTest`.

| Foreign file | Equals |
| --- | --- |
| It names a version that 0.2.0 created here | This cluster's own export from before the upgrade, edited |
| It is JSON, or columns were deleted | A program's file with only the number. The external contract gives `{"version": 8, "rules": [...]}` as a JSON file's shape |
