# A node accepted another cluster's topology after a seal

**Found by** an independent tester (a model). An intake node started on a trial cluster's disk, sent that cluster's incarnations, and its three peers declared their scans lost.

**Cause.** The witness compared catalog ids only in generation 0.

**Fix.** An unrelated record is a conflict in every generation, so the node stays unready.

**Test.** `UnrelatedWitnessTest.nodeRefusesTheTopologyOfALaterGenerationToo`.

**Later.** The exemption between a forced recovery and `catalog accept-loss` was [removed](restored-cluster-accepts-foreign-disk.md).

**Cost.** Such a silent node needs an empty disk if it returns only after `accept-loss`, and no backup was restored.
