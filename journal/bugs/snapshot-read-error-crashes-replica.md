# An unreadable snapshot block crashed the JVM (K135)

**Found by** an independent tester (a model), on a loop device with one unreadable block. Every start died of SIGBUS.

**Cause.** The checksum ran over a memory mapping, and the JVM does not turn SIGBUS in that intrinsic into an exception.

**Fix.** `SnapshotFiles` maps nothing. It verifies through a 64 KiB buffer, reads each record on demand, checks it again, and names the file in each error.

**Test.** `SnapshotFilesTest.reportsARecordThatBecomesUnreadableAfterTheCheck`. **Cost.** A second checksum of each record at a load.
