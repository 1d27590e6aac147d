# After power loss on a full disk, the scan store never opened

**Found by** an independent tester (a model) of the scan storage.

**How it showed.** Another program had filled the disks of all four replicas, and the power failed. Each node then reported `No space left on device`, refused reads and purged nothing.

**Cause.** A small commit is durable only in the journal. A start copies it into its segment, whose blocks the file system had not allocated yet, and the store did not open if that failed.

**Fix.** The start then applies the journal to a copy of that segment in memory, which readers see in place of the file. The journal is kept, and the next commit repeats the copy before it seals the segment.
Allocating each segment in advance would need a sync for each, and would not help a disk that is already full.

**Test.** `DiskFaultTest.answersReadsAfterPowerLossOnAFullDisk`.

**Cost.** One segment, about 4 MiB, is in memory until the disk has space.
