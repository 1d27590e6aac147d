# No leader on slow disks (K31)

**Found by** an independent tester (a model) of the catalog. With an fsync of 80 ms and one replica dead, no election ever ended.

**Cause.** A vote takes five fsyncs in series, and Ratis abandons an election after a fixed 200 to 400 ms.

| Option | Assessment |
| --- | --- |
| A higher fixed maximum | Not built. It slows every failover, and only moves the limit |
| Reopen the server with a higher one | Not built. The replica would stop answering queries while it rejoins |
| **Double the maximum after each failed election, up to 6.4 s** | Chosen. Ratis has no setter, so `Elections` sets one field by reflection, which the test covers |

A follower returns to 400 ms when it hears a leader. A candidate that hears a leader or a later candidate cancels its own requests, for which Ratis would otherwise wait.

Seconds from the death of the leader, and with five replicas of one follower, to the next acknowledged change, on a busy machine. A single value is one run.

| fsync on every node | Three replicas | Five replicas |
| --- | --- | --- |
| Not delayed | 0.8 | 0.7 |
| 100 ms | 4.2 | 4.6 |
| 200 ms | 8.4 | 9.0 |
| 500 ms | 20.6 to 27.4, six runs | 24.4 and 26.4 |

**What failed.** The first election after a start reads another setting, so it did not back off. At 500 ms, both survivors could stay candidates for minutes: each pre-vote synced the directory,
and its timeout interrupted that sync. Pre-votes no longer sync. `RaftRulesIT.preVoteSyncsNothing` covers that.

**Test.** `RaftRulesIT.candidateWinsAlthoughEveryVoteTakesLongerThanTheInitialTimeout`.

**Cost.** A split vote doubles the next timeout. A leader that needed the backoff takes that much longer to step down after losing its majority.
