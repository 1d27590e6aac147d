# `node add` refused a drained coordinator

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `node add`, which publishes a change of a coordinator's cores, answered that the member exists.

**Cause.** The comparison with the stored member included the drain, which no cluster file has.

**Fix.** The comparison leaves the drain out, and the member stays drained.

**Test.** `TopologyChangeTest.addingADrainedCoordinatorAgainChangesItsLoopCountAndKeepsTheDrain`.
