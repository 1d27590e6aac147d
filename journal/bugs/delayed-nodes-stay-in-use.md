# A coordinator on a stalling machine kept using a delayed node

**Found by** reading the traces of 0.5.0's run on the fleet. 19 of its 28 missed sweeps waited for a replica whose messages were delayed by about 280 ms. Sweeps still chose such a replica 1.2 s after its delay had begun.

**Cause.** A delayed node under steady load keeps sending replies, and any reply answers a probe, so only its round trips can show the delay. `HealthMonitor` discarded each round trip that overlapped a stall of the
coordinator itself. On a virtual machine, a stall of 4 ms falls into nearly every span of 200 ms, so exactly the long samples were lost. A quiet cell has no such stalls.

**Fix.** `OwnStalls` sums the stalls within a round trip, and what remains counts if it is still late. The reply to a cancelled task, whose latency is unknown, no longer ends a suspicion.

**Test.** `DelayedWorkerTest`.
