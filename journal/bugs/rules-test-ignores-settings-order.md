# `rules test` ran scorers with another order of their settings

**Found by** an independent tester (a model), on the fix of [the settings' order](../decisions/settings-order.md).

**How it showed.** After an upgrade from 0.5.0, with reordered settings in the cluster file, `shunt rules test --dir` cleared a scan that the cluster blocked.

**Cause.** It accepted the earlier digest, which omits the order, as proof that the file's scorers are the active ones.

**Fix.** It refuses if that digest leaves the order open, and names `--score` or an activation as the way on.

**Test.** `FileScorerArchiveTest.earlierDigestLeavesOnlyTheOrderOfSeveralSettingsOpen`.
