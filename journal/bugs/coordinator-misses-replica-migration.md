# A coordinator knew only removed replicas (K134)

**Found by** an independent tester (a model). All three replicas were exchanged while a coordinator was partitioned, and it stayed unready.

**Cause.** A coordinator learned the replicas only from the pin replies of those that it knew.

**Fix.** The leader announces its topology to each witness that reports an earlier generation, also when no change waits. A coordinator whose refresh has stalled raises its pinner's highest position with it.
The stable pin still needs a majority. `models/pin-seal.pml` already starts a round from any committed position.

**Test.** `SealProgressTest.coordinatorFollowsTheExchangeOfAllReplicasAfterItsPartition`. **Cost.** One announcement for each node that lags behind a seal.
