# Any change of the topology made a rebased sweep start from zero

**Found by** the simulator's random faults, as [feasible sweeps that were shed](feasible-sweeps-shed.md): seeds 290000131 and 280007411.

**How it showed.** A log of each part's start and end showed up to three computations of one sweep on one coordinator, one for each rule version. Admission then shed correctly, so the earlier attempts to tune it had been at the wrong place.

**Cause.** A request attached to a running part only under the same topology epoch. Every checkpoint of a recall job, token or drain is an epoch. After one, a client's repeat for a newer version, a root's rebase and a failover all started the part again.
A request with an epoch that the home lacked also waited for a pin, during which the cancellation of its predecessor ended the part.

**Fix.** It attaches if a new part would read the same: the groups of its stations, the retention, the cluster version and the catalog's lineage are unchanged. A request that waits for a pin keeps the running part.

**Cost.** None is known.

**Tests.** `PartTest.secondRootAttachesUnderAnEpochThatKeepsThePartsGroup`, and both seeds in `RandomFaultRunTest`.
`requestThatDiffersNeverAttaches` had required a new part for a bare epoch. It now changes the group, or the retention.
