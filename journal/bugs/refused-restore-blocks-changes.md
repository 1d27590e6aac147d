# A refused restore blocked rule changes

**Found by** an independent tester (a model) of the limits. A restore without `--version-floor` was refused only at its last page, and a ban then got 503.
A second tester (a model) showed the same with a floor below the backup's version, and with a scorer that the cluster lacks.

**Cause.** The catalog saw one page at a time, and only the last page had the options.

**Fix.** Every page has the floor. The command's first pass also builds a `BackupSummary`: the last version and epoch, the history's size, and the first use of each scorer. The catalog checks it before it stores a page.
The floor alone, the first attempt, missed the cases that depend on later pages.

The size omits the deleted ids of a version of over 63 MiB, which only the catalog can expand. A heap that is too small by less than those is still refused at a later page.

**Tests.** The `...AtItsFirstPage` tests of `CatalogRecoveryTest` and the `...AtTheFirstPage` tests of `BackupTest`, which failed before the fix.

**Cost.** The command decodes the backup's rules until it has seen a use of each scorer. `RestoreOptions` has a new optional field.
