# A burst to a group without a quorum took the other groups' memory (N49)

**Found by** an independent tester (a model). Healthy stations' writes got 429 until the burst had timed out.

**Cause.** A group was limited only after 500 ms without a confirmation. By then it could hold all 64 MiB.

**Fix.** The dynamic threshold of shared switch buffers: a write is admitted only while its group holds at most twice the memory that stays free. One group thus leaves about a third, and k groups about 1/(2k + 1).
A fixed share for each group was rejected, because one busy station would get a fraction of an idle coordinator's memory.

**Test.** `QuorumWriterTest.leavesMemoryToAHealthyGroupAfterABurstToAGroupThatLacksItsQuorum`.

**Cost.** In a cluster of several groups, one alone can have about 43 MiB unconfirmed on an event loop, instead of 64.
