# A damaged `node.id` prevented a start

**Found by** an independent tester (a model) as a lead, and reproduced on real processes.

**How it showed.** An intake node exited at each start after one bit of its `node.id` had flipped, after the file was overwritten with other bytes, and while reading it failed.

**Cause.** Only a zeroed or truncated file counted as damaged. Any other content was taken for another node's id, and a read error ended the start.

**Fix.** The directory has a second file, `node.id.copy`. A node starts if either has its id, and rewrites the other. Otherwise it refuses the directory if either has a well-formed id of another node.
A checksum in the one file would have let any node take over a directory whose file is damaged. The copy is not required, so a full disk still starts.

A directory of 0.2.0 has one file until its first start. If that is damaged into another well-formed id, nothing tells it from another node's directory, so it is refused.

**Tests.** `DataDirectoryTest.repairsOneDamagedIdFileAndStillRefusesAnotherNode` and `opensWithOneUnusableIdFile`. On real processes, an intake node became ready after each of the three faults
in each of its files outside `scans/`.

**Cost.** One more file.
