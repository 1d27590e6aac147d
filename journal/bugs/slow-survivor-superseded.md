# Two empty replicas replaced a survivor that started late

**Found by** an independent tester (a model) of the catalog. Two new machines under the override created an empty catalog while the survivor still opened its log. The survivor then told the operator to empty its disk.

**Cause.** An empty log could stand once 5 s had passed without a peer that reported entries. Opening a large log takes longer.

**Fix.** An empty log stands only after every peer has reported an empty one. A longer timeout was rejected, because a survivor can be later still.

**Test.** `RejoinGuardTest.overrideElectsAnEmptyLogOnlyIfEveryPeerReportsOne`, which replaces a test of the timeout.

**Cost.** A catalog without any log needs every replica, even under the override. A dead one is started on an empty disk, at any address.
