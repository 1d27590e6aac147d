# One partitioned coordinator failed every sweep of its shard (K65, L15)

**Found by** an independent tester (a model) of the leads. With the packets between one coordinator and the intake nodes dropped, 20 of 20 sweeps through a healthy one got `INPUT_UNAVAILABLE`.

**Cause.** A root chose a part's coordinator by load and responsiveness only, and made that part's failure the sweep's.

**Fix.** A part tells its root when silent replicas leave it without a read quorum, and the root moves it to another machine. The silence must have lasted an eighth of the timeout
(at most 1 s), and as long as the part had worked before it, since a move discards that work. After three moves the replicas are probably down, so the part moves only once half of its
time has passed. Recalls move in the same way. A coordinator that reaches no join worker was already avoided, through its load.

| Option, none built | Why not |
| --- | --- |
| Report a high load, or unreadiness | With three replicas really down, every coordinator would, and screens would fail over in circles |
| Start copies instead of moving | Sweeps that cannot succeed would triple their load |
| Remember the coordinator for later sweeps | It knows of the silence itself, and reports after 10 ms |

**Cost.** While the partition lasts, each sweep of the shard takes 10 ms and a round trip longer. `Progress` has a new field. The partitioned coordinator still reports ready.

**Test.** `PartitionedCoordinatorTest`.

## A moved part failed too late

An independent tester (a model) paused three of four replicas, and 20 of 24 sweeps of 150 ms got a bare 504.

**Cause.** A part failed early only if its reads were refused or lost, which those of a paused replica are not. The margin was also a share of its waiting time, which each move reset.

**Fix.** A moved part's request has the time that it has waited, and that part also fails early if its replicas are silent. Its deadline, and so its admission, is unchanged. The waiting time alone did not suffice.
The tester's script named the stations in 48 of 48 sweeps.

**Cost.** `PartQuery` has a new field. A moved part no longer waits for replicas that return in the last ninth of the deadline, at most 250 ms.

**Test.** `movedPartFailsEarlyEnoughForItsCauseToReachTheCaller`.

**Tried and undone.** `ExchangeSource` shortened a moved part's timeout by an eighth of the time since the first task. That test passed, and the tester's script named the stations in 48 of 48 sweeps.
But random-fault seed 9394 then [shed a feasible sweep](feasible-sweeps-shed.md), also when only late moves were shortened.

## An unmoved part failed too late

With one coordinator no part moves, and 1 of 6 such sweeps of 150 ms got 504. Every part now fails early if silent replicas leave it without a quorum, so the distinction is gone.
That had once been undone because seed 8029 then missed a lookback sweep at a join load of 0.84. That sweep waited for scoring, not for replicas, so it was [a miss of another kind](feasible-sweeps-shed.md) under a changed timing.

**Cost.** No part waits for replicas that return in the last ninth of the deadline, at most 250 ms.

**Test.** `SweepTest.unmovedPartFailsEarlyIfItsReplicasAreSilent`.

## Superseded results (L15)

Suspected by a tester (a model) from reading. A root's history retained, and counted, the pages of every part from before each rebase, so eight rebases with 16 MiB each gave a false 413.
The pages of a replaced or cancelled task are now dropped. `SweepRootTest.releasesThePartResultsThatARebaseSupersedes` shows it.
