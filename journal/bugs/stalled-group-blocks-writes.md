# One group without a write quorum stopped the others' writes

**Found by** an independent tester (a model) of the clients.

**How it showed.** While two replicas of one group were down, a gateway's resends filled a coordinator's 64 MiB for unconfirmed scans. Writes to a healthy group got 429.

**Cause.** All groups shared that limit, and a write that cannot be confirmed holds its share until its timeout.

**Fix.** A group that has confirmed no batch for 500 ms is admitted only up to half of the limit. A fixed share for each group was rejected, because it would refuse one station's backlog
on an idle coordinator.

**Tests.** `QuorumWriterTest.leavesMemoryToAHealthyGroupWhileAnotherLacksItsQuorum`.

**Cost.** Writes to a stalled group get 429 sooner. A burst within its first 500 ms can still take the whole limit, until those writes time out.
