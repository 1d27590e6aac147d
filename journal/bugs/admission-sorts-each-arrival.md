# Admission sorted the queue for each arrival

**Symptom.** `screens-only` without faults missed 8.9% of its screens on 16 idle cores, while the nodes used 8. None missed in the first 15 s.
The misses began with the rule change, and recurred for 9 s. Most had waited for a pin.

**Cause.** Once the backlog exceeded a quarter of a query's timeout, `AdmissionController.admit` sorted all running queries. That suits 100 sweeps a second,
but not 6,400 screens, of which hundreds run at once. In a profile of a collapsed run, it had 58% of the samples of the coordinators' event loops.
Batching keeps the usual backlog near that threshold, so a brief stall crosses it. The busy loop then dispatches late, which sustains the backlog.
Pins were a symptom: their replies waited for the same loop. The simulator cannot show this, because it charges for messages and not for computation.

**Fix.** Behind over 64 queries, a small newcomer is judged against a `BacklogSnapshot`. That is rebuilt after each review, or once the backlog has grown by a sixteenth.

| Admission | Screens missed at 125% of the capacity (simulated, one seed) |
| --- | --- |
| Sort for each arrival | 21.4% |
| Snapshot; refuse any newcomer that would be late | 26.5% |
| Snapshot; refuse it only if it is among the largest before a late query (chosen) | 21.1% |

On real processes, one run of the second variant missed 0.33%, with 2 screens attributed to the pin instead of 7,096. Builds shared its cores,
so it does not show that no miss remains. The chosen variant has not been measured on this workload's real processes.

**Test.** `AdmissionControllerTest.doesNotVisitALongQueueForEachSmallQuery`.
