# A seal, an activation and the coordinators waited for each other (K132, N23)

**Found by** an independent tester (a model) on real processes, and by seed 290001797. After the addition of a replica during rule changes, every query got 503 until `catalog recover`.

**Cause.** A new or restarted replica answers no pin until its newest version is active. The activation needs most witnesses to have the next generation's topology.
A coordinator got that only from a pin, because the [earlier fix](activation-waits-for-coordinators.md) left out other generations.

**Fix.** A coordinator's witness records any announced topology that does not conflict, as a worker's does. An older pinned topology is no conflict if only seals lie between the two.
The announcement no longer reads or changes the conflict of the topology that the node acts on. Two missed seals look like a promise, and that conflict would have blocked the announcement that ends it.

**Tests.** `SealProgressTest.majorityThatRestartsBetweenASealAndAnActivationAnswersPins`, its random sequences, the seed, and `models/seal-progress.pml`.

**Cost.** A node acts on an older topology of an earlier seal, as it already did within a generation.
