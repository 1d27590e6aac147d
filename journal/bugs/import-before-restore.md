# An import became the whole catalog during a restore

**Found by** an independent tester (a model) (K99). A periodic import ran after the disks were emptied. The bans of all sources were gone, and the restore was refused.

**Cause.** A file without a source was exempt from the guard for lost rules, because that was the documented way to start a new history. Such a file relies on the sourced rules too.

**Fix.** Every change and proposal needs `base_version=0` in that state.

**Tests.** `AssertedRulesTest.catalogThatLostItsRulesStartsANewHistoryOnlyWithBaseVersionZero`.

**Cost.** Starting a new history takes one more option. The set-up of an earlier reproduction, a stale import after a new history, is therefore refused. A copy with `--base-version 0` passes.
