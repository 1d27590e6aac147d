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
- Three intake nodes keep the number in memory, in case the only catalog replica shares the coordinator's machine.
- A witnessed number below the disk's proves nothing, so it is a gap too.
- Only a clean stop saves the number, in `decisions.run-N`. Any other stop is a gap already.

**Limits.** Nobody knows of the later run if the catalog replicas return to disks from the same moment, and those intake nodes have restarted too. Runs of 0.5.0, and those with `decision_log_mib: 0`, do not register.
