# The decision log's backlog

**Problem.** The log queued at most 100,000 rows of each kind and one large query, and dropped whatever came next: a recall of 600,000 rows was
lost whole. A failed write dropped its batch too. And each part of a sweep logged its verdicts when it finished, even if the sweep then failed, was
rebased, or used another copy of that part.

## Who logs a sweep

| Option | Outcome |
| --- | --- |
| The part logs, and the root retracts after a failure | Not built. A root that crashes retracts nothing, and a second root of the same call can succeed under the same query id |
| The part logs once the root confirms | Not built. A lost confirmation needs a third kind of record, "perhaps answered", in the format and in every API |
| The root logs (chosen) | A part sends the scan of each flagged row beside its pages. The log then has what callers were sent, as for screens, and the format is unchanged |

The cost is the flagged scans' bytes between coordinators and in the root's memory budget. In return a part keeps no list of its verdicts, and the log
retains no pipeline. A recall now logs only the rows that it lists, and a preview nothing.

## When the disk is behind

| Option | Outcome |
| --- | --- |
| Every query waits for the log | Not built. A slow disk must not hold a parcel |
| Refuse every large query while there is any backlog | Not built. Each large recall would refuse the sweeps behind it for seconds, with most of the heap free |
| Write screens ahead of sweeps | Not built. A search bounds damage by the times of the adjacent lines, so lines must stay in order |
| Count the backlog in the memory budget (chosen) | A large query's bytes stay counted until its records are written. Further ones get `OVERLOADED` only when the budget is full |

A failed write is repeated from the same record. Small screens have their own backlog, an eighth of the heap. When half of it is used, or a write has
failed, the coordinator reports itself as draining, so that clients move. Records are dropped only when it is full, since the alternative is to stop the belt.

On real processes, three concurrent recalls that each listed 600,000 flagged rows logged all 1,800,000 records. 188 MB were still waiting after the last answer, and none 10 s later.

A sweep's records still share `decision_log_mib` with those of screens, so very large flagged results shorten the log's history.
