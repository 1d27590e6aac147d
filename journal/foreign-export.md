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

**What cannot be fixed.** Another cluster's export by 0.2.0 can have the same bytes as an edited export of this cluster by 0.2.0, which must still import.

**Cost.** A script that copies one cluster's exports to another needs `--overwrite`. Earlier releases cannot read the new exports.

**Tests.** `ImportConflictTest.refusesAnotherClustersExportOfAVersionWithTheSameNumber` and `RulesCommandIT.refusesAnExportWithAnotherDigest`.
