# A revoked token could restore over disks of 0.1.0

**Found by** an independent tester (a model), as the rest of [late survivors](late-survivors.md). After the loss of every catalog disk, the revoked `admin` token read the status, restored a backup, and so got a new `admin` token.

**Cause.** Disks of 0.1.0 record no revocation, and the cluster file's tokens were the only credential left.

**Fix.** Those disks prove an earlier cluster, so the catalog now accepts none of the file's tokens. Before it commits its first topology, the leader writes a random token to `catalog/recovery.token` in its
data directory. A recovery that has to drop every operator does the same.

**Rejected.** Deriving the token from the cluster secret. The former holder of `admin.token` may have a copy of all of `secrets/`.

**Tests.** In `CatalogRecoveryTest`: `revocationSurvivesTheLossOfTheCatalogOverDisksWithoutARecord` and `disksWithoutARecordPermitOnlyARestoreThatReplacesTokens`.

**Cost.** Such a restore needs a file from a replica's machine, even in a cluster that never revoked a token. While that token exists, each refusal of another names the replica.

**The script of K9.** `operator-restore-hides-added-stations` reads the status and restores with the cluster file's token over such disks, so its set-up now fails, also with `--control`.
The catalog cannot tell that run from this bug: in both, the backup has the token, and no disk records what followed.
A copy of the script that passes the recovery token gets all 60 rows, with and without `--control`. `CatalogRecoveryTest.restoreGivesEachStationThatTheBackupLacksItsOwnGroup` covers K9.
