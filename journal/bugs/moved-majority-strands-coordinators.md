# Coordinators never found a majority at new addresses

**Found by** an independent tester (a model) of the operator's tools. After the documented recovery, coordinators that had received screens during the outage answered 503 until their restart.

**Cause.** A round repeated its request only to the replicas that had not answered it. The survivor had answered every running round, and no further one could start.

**Fix.** After 1 s, a round asks every replica.

**Test.** `PinTest.learnsNewAddressesFromASurvivorThatHasAnsweredEveryRound`.

**Cost.** Without a majority, each coordinator's loop asks a surviving replica up to ten times a second.
