# A disk from a clone halted the catalog

**Found by** an independent tester (a model). A staging cluster was restored from the production backup. One of its workers moved to production with its disk, and every replica stopped with "the catalog's disks are old".

**Cause.** A restore copies the original catalog id and raises the epoch, so the record looked like that of a lost successor.

**Fix.** A successor runs on its predecessor's machines, and a clone does not. A witness names the original id to another catalog only if another member of its record has an address of that cluster. Otherwise the record counts as unrelated, also in a recovery.

| Option | Result |
| --- | --- |
| Ignore every other catalog id once most witnesses have shown this one | Rejected: a catalog would continue beside the one that a forced recovery has started on a minority of its nodes |
| Ignore the nodes that joined after the catalog started | Rejected: members have no such epoch, and a moved machine can replace a member |
| Compare addresses | Chosen |

**Tests.** `UnrelatedWitnessTest` runs every case with a clone too, and has one for a successor.

**Later.** A clone with the same addresses still looked like a successor, and a restored cluster accepted its sibling's disks. A [cluster id](restored-cluster-accepts-foreign-disk.md) fixed both.
