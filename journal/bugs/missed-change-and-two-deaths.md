# A member that missed a change waits for dead peers

**Open.** Aging seed 410000099 found it, as one of 200 new seeds.

**Symptom.** Two minutes after the faults, `intake-1` still reported "1 of 3 peers have answered", and sweeps of group 0 were refused. No answer was wrong.

**Cause, from the run's log and by reading.** One-way partitions hit the intake nodes while the group replaced `intake-2`. `intake-1` did not restart, so the only way into its recovery is to have missed that change.
`GroupReplica.tryReconfigure` then recovers as after a start, which needs two peers. Two of its three peers had died for good.

**Not attempted.** A member that has stayed in memory could keep serving if it knew that it was a member throughout. The topology has only the newest configuration, so it cannot tell that from a removal and a return, after which it would lack confirmed scans.
A fix needs each member's first epoch in the group, and a check in `models/group.pml`. It would change the read quorums' proof for a case with three failed members of four.

**Test.** `AgingRunTest.servesAfterAMissedChangeAndTwoDeaths` is expected to fail.
