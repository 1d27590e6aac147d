# A disk from another cluster halted the catalog

**Found by** an independent tester (a model). A worker started on a trial cluster's data directory, and all replicas stopped with "the catalog's disks are old". A forced recovery then installed the other cluster's topology.

**Cause.** `LostStateDetector` and the recovery's survey compared epochs and generations without comparing catalog ids.

**Fix.** A witness's reply names its catalog. A running catalog ignores an unrelated record, and a starting one ignores it once most witnesses have shown a record of its own.
A recovery surveys again without the nodes whose record is unrelated to that of most witnesses.

**Tests.** `UnrelatedWitnessTest`.

**Cost.** One late survivor no longer stops a catalog whose disks are all those of an unrelated earlier one, if most witnesses were emptied too. That is outside the assumptions of P2, and looks exactly like a machine that has moved in.
