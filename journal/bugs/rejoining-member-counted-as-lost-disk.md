# A rejoining member counted as a lost disk

**Found by** `bin/shunt simulate random-faults --seed 280000803`.

**How it showed.** Two intake nodes never became ready, and asked for `accept-loss`. No scan was lost, and the faults were within the group's tolerance.

1. A change to N = 3 removed `intake-3`, which then started on an old disk. It was in no group, so it was ready.
2. `intake-1` got an old disk.
3. A change replaced `intake-2` by `intake-3`.

**Cause.** The witnesses keep a node's progress in a group that it has left. When `intake-3` joined again, it compared its disk with that record and recorded a loss of rows.
A replica with a loss needs N − W + 1 = 2 intact peers, so `intake-1` and `intake-3` each waited for the other.

**Fix.** A process that has known the group without its own node starts the membership itself, so no quorum relies on a commit of an earlier process.
It resets its own history of incarnations, and takes a witnessed incarnation only as a lower bound for its own. The bound is needed because a witness ignores the reports of a lower incarnation.

A node that first learns of the change at its start is checked as before, because an earlier process may have acknowledged writes in that epoch. So is a node whose peer reports an unknown incarnation.

**Tests.** `GroupChangeTest.suspectsNoJoiningMemberWhoseDiskWasReplacedAfterItsRemoval`, and the seed in `RandomFaultRunTest`.
