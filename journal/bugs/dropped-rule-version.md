# Long queries stalled or starved under rule changes (K38)

**Found by** an independent tester (a model) of the engine.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After one change and a restart of the rule workers, a sweep or recall waited out its deadline on idle workers. A long screen did too | A restarted worker fetches only the newest version. Sweeps were rebased only at a lag of 16 versions, and screens never | A query with rows to join is rebased when half of its usable join workers have dropped its version. A part asks its root |
| With a small catalog that kept changing, a sweep never finished | Each rebase at that lag discarded all verdicts, because the delta was most of the catalog | There is no rebase for the lag alone. A worker keeps a version beyond its newest 64 while tasks have asked for it in the last 3 s |

Rejected without a trial: always applying the delta after the first rebase. It runs on one thread of the coordinator, and with a small catalog costs as much as all the joins.

**Cost.** A worker can hold 128 versions instead of 64, within the same byte budget and 65 s. `Progress` has a new field.

**Test.** `DroppedVersionTest`. With only the first fix, its three cases of frequent changes still timed out.
