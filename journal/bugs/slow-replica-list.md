# One slow disk timed out half of all sweeps

**Found by** an independent tester (a model) of storage. With each read of one replica delayed by 100 ms, 6 of 12 sweeps of 60,000 scans got 504 after 5 s. With that replica paused, all took under a second.

**Cause.** A replica's list is a chain of page reads, and only single tasks were judged. No page was late enough to put the deadline at risk.

**Fix.** `GroupRead` sums the latencies of each list's pages. A list that has taken three times as long as another would, plus a margin for noise, is paused, and an idle replica starts.
It keeps its position, and continues if the others become too few. Two slow lists look alike, so a read that has waited for an eighth of its timeout also tries one page of a third replica.

| Option, none built | Why not |
| --- | --- |
| Start a spare, and let the slow list continue | A part reads four pages at once, and the slow node's lists in four groups would hold them all |
| Wait until one list is complete | The fast list is paced by the joins, so that can be too late |
| Rank replicas by their recent latency | It does not help the sweep that meets the fault, and such a replica would need reads to show its recovery |

A recall binds each slice to a free replica, so it has no such chain.

**Test.** `SlowReplicaTest`.

**Cost.** A long sweep reads one further page for each group. Each sweep that chooses the slow replica loses a few of its pages' time.
