# Where a coordinator's runs are recorded

**Problem.** A copy of a coordinator's disk from a clean stop says that nothing is missing, however many runs followed it. A tester (a model) lost the records of delivered verdicts that way, without a gap.
The evidence must be outside that disk. The options were compared by reasoning, and only the last was built.

| Option | Why not |
| --- | --- |
| Report a gap at every start | Each rolling restart would raise the alert, and a gap would mean nothing |
| Ship "started" and "stopped" rows to a replica group | They expire with the retention, a start must read every group, and a stop during an outage cannot ship its row |
| A catalog command | Each start would be a topology epoch for all members, and it would work only after the finalization |
| **The `ProgressWitness` of each catalog replica**, as for intake nodes | Chosen. It already stores a rising number for a node id, so it needs no new message, and 0.5.0 serves it |

**Details that matter.**

- A witness is asked before it is told. Otherwise the new number would hide the lost run's.
- No verdict is sent until a majority has the number. Queries need that majority anyway.
- Replies after the majority still count, in case one of the first had lost its disk.
- Three intake nodes and three join workers store the number too, in case the catalog replicas return to old disks with the coordinator. At first only the intake nodes did, in memory, and their restart lost it.
  No run waits for them: that would stop the verdicts of a restarted coordinator while those nodes are down.
- A witness that cannot read its files answers a coordinator with no number, which is a gap. Otherwise it would stop that coordinator's verdicts.
- Each entry has its cluster's id, so a witness on another cluster's disk shows neither a lost run nor a rollback of an intake node.
- A witnessed number below the disk's proves nothing, so it is a gap too.
- Only a clean stop saves the number, in `decisions.run-N`. Any other stop is a gap already.

**Limits.** Nobody knows of the later run if the catalog replicas return to disks from the same moment, and those six workers do too or never reached the run. If all disks of a cluster return to one moment, its state equals one in which the run never happened, so no design can report it.
Registering with every worker would close the rest, but connects each coordinator to the whole fleet, which its shards avoid. Binding the disk to its machine and directory does not help, because a snapshot returns to both.
`GapTest.oldDiskIsAGapIfNoDiskKnowsTheLaterRun` is the expected failure.
The same holds for runs of 0.5.0, which leave no record elsewhere. Runs with `decision_log_mib: 0` do not register, and are outside P9.
