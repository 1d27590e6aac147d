# The restore of a damaged backup blocked every other restore

**Found by** an independent tester (a model) of the operator's tools. A backup with a flipped bit in its last page was refused, and then so were an intact older backup and an import,
even after the catalog was emptied again.

**Cause.** The first pages stayed in the catalog, and only the same backup could continue them. Witnesses recorded their versions as used, although none was ever served.

**Fix.** `shunt catalog restore` verifies the whole hash chain before it sends a page. Another backup replaces what an incomplete restore left. Witnesses are told only published versions.

**Test.** `BackupTest.olderBackupReplacesAnIncompleteRestore`. **Cost.** The command hashes the file.
