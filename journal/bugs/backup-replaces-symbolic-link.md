# A backup replaced a symbolic link (K148)

**Found by** an independent tester (a model).

**How it showed.** `catalog backup LINK` succeeded, and left the backup volume stale.

**Cause.** An atomic rename replaces the link itself.

**Fix.** Paths that a user names are resolved first, and anything but a regular file is refused. Files in data directories are not, because root would then write through a link that the node's user has made.

**Test.** `DurableFilesTest.resolvesAnOutputFileThroughSymbolicLinks`.

**Cost.** None.
