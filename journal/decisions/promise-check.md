# Independent check of the promises

The project's checker and simulator were written alongside the engine, and could share its mistakes. A model that wrote none
of the code listed the promises of the contract and the manual, and checked them from outside with a throwaway Python
harness. The harness has its own matcher, and uses only `processes.json`, HTTP, the command line and signals.
[guarantees.md](../../docs/guarantees.md) lists the promises.

All runs shared a 32-core virtual machine with other work, at load averages of 25 to 90.

## Histories under faults

Each cluster had 5 intake, 2 rule, 1 mixed and 3 coordinator nodes, and 3 or 5 catalog replicas. Ten closed-loop clients sent
screens, stores, resends, invalid requests, sweeps of recent and old windows, and rule changes. Each change replaced a marker
rule, so that `rule_ids` identify the version. A quarter of the changes had a client timeout of 10 ms, to lose the
acknowledgement, and each was repeated under its idempotency key until it succeeded.

- **Scripted faults:** SIGSTOP and SIGKILL of every role, of the catalog leader, of a catalog majority and of the whole
  cluster; restarts on kept, empty and old directories; a leader that returns on an old disk while the replicas with the
  newest entries are paused.
- **Random faults:** independent pauses and kills in each role, also of nodes that were still recovering.
- **Checks:** every row against the matcher at the reported version; version order in real time; sweeps by row identity;
  counts; error shapes; one version for each key. At the end, every key was replayed, and the whole run was swept three
  times, twice with two intake nodes paused. Five deliberate corruptions of a history were all detected.

| Run | Commit | Faults | Replicas | Requests | Rows checked | Versions | Latest response past its deadline | Longest harness stall |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0c14540 | Scripted, short | 3 | 6,513 | 129,546 | 95 | 12 ms | Not recorded |
| 2 | 0c14540 | Scripted | 5 | 16,608 | 334,703 | 272 | 185 ms | Not recorded |
| 3 | c76f022 | Random | 3 | 16,515 | 328,483 | 283 | 17 ms | 180 ms |
| 4 | c76f022 | Scripted | 5 | 17,294 | 310,668 | 244 | 244 ms | 320 ms |
| 5 | c76f022 | Random | 5 | 15,535 | 318,133 | 263 | 119 ms | 190 ms |
| 6 | 7ef3024 | Scripted, short | 3 | 5,948 | 119,937 | 88 | 6 ms | 50 ms |
| 7 | 7ef3024 | Scripted | 5 | 16,503 | 331,527 | 264 | 28 ms | 110 ms |
| 8 | 7ef3024 | Scripted | 3 | 16,730 | 337,269 | 266 | 41 ms | 120 ms |

**No run violated P1 to P5, P7 or P8, and no error carried a verdict.** Each of the 3,373 responses to a request within a loss
of the catalog majority was 503 or 504. The longest rule change took 6.1 s.

**P6's timing did not hold in runs 2, 4 and 5.** Run 2 had two answers 150 and 185 ms late, so the harness began to record its
own stalls. Runs 4 and 5 then had 9 responses, one of them an answer, that were over 50 ms later than those stalls explain.
In these two runs the harness itself stalled over 250 times each, against at most 6 in the others, so the likely cause is that
coordinators got no processor either. That is not proven. Run 7 repeated the seed of runs 2 and 4, with a record of run-queue
waits added, and had no such response. Requests to a coordinator that the harness had paused or killed are not timed.

| Recovery, 36 times | Slowest query | Slowest rule change |
| --- | --- | --- |
| After SIGCONT of a majority | 0.23 s | 1.18 s |
| After the last restarted replica listens | 0.79 s | 0.89 s |

Starting the processes took a further 1.3 to 5.7 s, and once 16 s in run 4.

## Repeat with handovers

A second model, which had not written the query path, repeated the check after the [handover](version-pin.md#handover-to-a-new-version)
was added. The harness gained a join cost of 1 ms a row so that sweeps are slow enough to request handovers, a third sweeping client,
a screen through another coordinator directly after each sweep, and 20 pauses of 100 to 450 ms of the leader, of followers or of a majority.
A sweep counts as being on a successor if a screen sent at least 30 ms after it returned an older version.

| Run | Commit | Replicas | Requests | Rows checked | Versions | Sweeps answered | Over 100 ms | On a successor | Latest response past its deadline |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9 | f352ce2 | 3 | 9,789 | 179,105 | 126 | 550 | 263 | 119 | 10 ms |
| 10 | 73ae692 | 5 | 9,252 | 170,392 | 113 | 510 | 211 | 98 | 4 ms |

**Neither run violated any of P1 to P8.** All 339 responses within a loss of the catalog majority were 503 or 504, and the longest rule
change took 3.0 s. The 287 [single statements](#single-statements) passed again at 73ae692. As a control, a build whose sweeps do not wait
for a pin had 267 violations of P4 in 2,254 requests, with the short pauses as its only faults.

Review and `models/pin.pml` found no wrong answer either, but two defects that cost deadlines:

| Finding | Fix | Test in `VersionHandoverTest` |
| --- | --- | --- |
| Only the majority that a round asks learned the requested duration. A leader outside it acknowledged at once, and any pin that asked another replica ended the handover | A coordinator that requests a handover asks all replicas once in 200 ms | `pinsPreviousVersionAndAcknowledgesOnlyWhenHandoverEnds` |
| A newer successor from lagging replicas replaced the due time of the earlier one, so sweeps on that one could wait past their deadlines | The earlier due time stays | `newerSuccessorFromLaggingReplicasDoesNotPostponeTheEarlierOne` |

Three costs remain. None gives a wrong answer, and the first two come from reading the code:

- A sweep that reported a successor and then fails over by silence can pin the previous version. The client holds no screen for it, so it
  may be rerun late.
- A worker that restarts, or evicts versions after large changes, can lack the version that pins return until the handover ends.
- Admission counts only the CPU time of joins. With scoring fused into them, a burst on the virtual clock admitted 13 sweeps, of which 10 finished.

The handover model with 2 versions, 3 rounds and a restart did not finish in 2 minutes. `models/check` therefore covers 2 versions with 2
rounds and no restart (5.3 million states), and 1 version with 3 rounds and a restart (0.5 million).

The new scripted tests were run against 19 mutations, in three batches, and the tests meant for each one failed. Two earlier test edits were
judged too. The planner's `15, 15` is stricter than the count of 3 that it replaced. The three routing tests cover more than their
predecessor, but had raised its bound from 1.2 to 1.3 times the even share; 1.2 holds, and was restored.

## Repeat with shared screens, early joins and split sweeps

A third model, which had written none of the code, repeated the check with a new Java harness. It has its own matcher, and uses HTTP and two Java clients, one of which splits
every sweep. Each cluster had 3 rule, 1 mixed, 3 coordinator and 3 catalog nodes, on the shared host.

- **Load:** screens with duplicates, 3% invalid, 3% cancelled and deadlines of 3 ms to 2 s; 19 sweeps/s; stores; and about one rule change a second. 270 changes were large enough to be sent compiled.
- **Faults:** 550 pauses and 404 kills of processes. Each run killed the leader, an intake node, a rule worker and a coordinator together, once each on empty, old and kept disks.
  It also added a station, paused a catalog majority and killed the whole cluster.

| Commit | Intake nodes | Row cost, µs | Java screens/s | Queries | Rows checked | Versions | Explained screens joined before their pin |
| --- | --- | --- | --- | --- | --- | --- | --- |
| e95ce1d | 8 | 0 | 4,000 | 465,192 | 3,616,708 | 120 | 0 of 6,679 |
| 66b47af | 8 | 0 | 4,000 | 503,998 | 3,935,406 | 127 | 0 of 7,226; 99 of 117 sampled traces were shared queries |
| e95ce1d | 8 | 130 | 1,500 | 192,769 | 1,232,300 | 118 | 2,109 of 2,642 |
| e95ce1d | 8 | 130 | 1,500 | 233,466 | 1,479,561 | 133 | 1,734 of 3,406 |
| e95ce1d | 68 | 330 | 500 | 40,836 | 259,331 | 60 | 338 of 505 |
| e95ce1d | 68 | 330 | 500 | 48,267 | 298,885 | 69 | 246 of 576 |
| 66b47af | 68 | 330 | 500 | 45,086 | 281,107 | 67 | 361 of 489 |

**No run violated P1 to P8.** None of the 24,718 queries within a loss of the catalog majority was answered. The timing of HTTP responses was not judged, and power loss and partitions were not covered.
An eighth run, without row cost, reached the harness's time limit after its load had ended, at a load average of 75, and was not checked. The cause was not established; the second row repeats it.

Each run detected eight errors planted in its record. A control build that keeps the assumed version and merges parts of different versions had 8 violations of P3, and 2,051 in split sweeps.

With 0 or 130 µs a row and 8 intake nodes, coordinators are large enough for the bulk warm-up. One of them took 16 s to warm up after each restart, against 3 to 5 s in the large cluster.

### Review of the liveness check

| Question | Finding |
| --- | --- |
| Is it as strict as before a91ad15? | Yes, in a seed with no miss above a join load of 1. Since 505c328, the number of `lookback` misses that overlap such a miss is unbounded, so the check cannot see excessive shedding during an overload |
| Can `JoinLedger` overstate the load? | Yes. It counts joins for a version that a rerun later replaces, screens with later deadlines, and 10 µs for each row even where rows share a block. In seed 6400, the loads 1.01, 1.06 and 1.18 become 0.74, 0.91 and 1.04 without replaced versions, and the other two causes add at most 0.03. That seed stays infeasible |
| Does it see a worker that stays suspect? | Yes: that mutation fails 40 of 40 seeds. One that leaves only the planner's `NodeModel` flag set passes all 40, because the gauge reads the link's flag |
| Was another fault test loosened since 55cc22a? | No, up to 07af3a1 |

The same harness ran again on commit 3231438 in its three configurations, with 557,538 queries and no violation.

## Repeat on separate machines, with saturation and power loss

A fourth model, which had written none of the code, repeated the check with a new Java recorder and a Python checker with its own matcher. Four 8-core
virtual machines ran 4 coordinators, 4 join workers, the intake nodes and the catalog over TLS. A fifth ran three Java clients and the HTTP callers.

- **Load:** screens with duplicates, invalid scans and deadlines from 3 ms; 20 sweeps/s, half with `where`; stores, with bursts of over 10,000 scans/s; rule reads; and about 3
  rule versions a second that flip verdicts, some without an idempotency key. Ids held quotes and supplementary characters, and those of scans also control characters.
- **Faults in runs 1 to 4:** 392 pauses; stalls of the leader, which stepped down 8 times; partitions; and kills of every role on kept and empty disks. Catalog replicas returned on old
  disks in runs 1 to 3, and the other roles in runs 2 and 3. Run 4 also lost and reordered packets. Run 5 lasted 72 s instead of 205 s, with one partition and one paused majority.
- **End of every run:** all servers lost power, in runs 2 to 6 during a burst of stores, and one returned with empty disks. They restarted without a join cost.
  Then every scan was swept, and every acknowledged key was replayed.

| Run | Commit | Intake nodes; replicas | Join, µs | Java screens/s | Requests | Rows checked | Versions | Samples with joins at least 75% busy | Queries without a majority; 429 among them |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | bc606db | 8; 5 | 1,000 | 400 to 2,800 | 349,699 | 1,827,874 | 714 | 42 of 157 | 16,598; 83 |
| 2 | bc606db | 68; 3 | 330 | 500 to 1,500 | 230,849 | 1,327,897 | 677 | 0 of 136 | 3,821; 11 |
| 3 | bc606db | 8; 3 | 0 | 1,500 to 3,000 | 481,279 | 2,650,351 | 718 | 0 of 162 | 24,155; 0 |
| 4 | bc606db | 8; 5 | 1,000 | 2,400 to 3,000 | 573,125 | 2,424,494 | 681 | 117 of 153 | 15,996; 16 |
| 5 | 703d509 | 8; 5 | 1,000 | 400 to 2,800 | 116,793 | 421,778 | 181 | 11 of 50 | 30,970; 52 |
| 6 | 42405f3 | 8; 5 | 1,000 | 2,400 to 3,000 | 572,984 | 2,343,214 | 675 | 115 of 161 | 32,972; 0 |

**No run violated P1 to P5 or P8.** No Java answer was late, no error carried a verdict, and no query was answered without a majority. No rule change was applied twice,
and none of the 715 refused ones was applied. The checker detected all 17 errors planted in each record (18 in run 6). In runs 1 and 4, 74 of 246 traced screens shared a plan.
In all, 3,194 explained screens were joined before their pin. Run 2 answered 1,868 Java sweeps of all 68 stations, which is wide enough to be split.

| Finding | Evidence |
| --- | --- |
| **P7's status codes did not hold:** queries without a majority got 429 | The last column. Run 5 includes the fix 20ac8f4, and still had 36 sweeps and 16 screens. The 8 screens that were read had `cause=coordinator`, not `cause=capacity` |
| Under lasting overload, sweeps did not succeed within 2 s of a majority's return | 11.2 s in run 4, which refused 68% of all its sweeps. In runs 3 and 5, queries took at most 0.6 s and rule changes 1.3 s |
| HTTP responses reached the caller over 50 ms past the deadline | 1,394 in runs 2 to 4, timed with connection setup: 1,208 at a pause of their coordinator, 118 during a partition or packet loss, 65 within 30 s of its restart, and 3 others. The cause of the last 68, all in run 2, was not established; nor was that of 8 late errors in run 5 |

Not covered: membership changes, tokens and roles, limits, retention, clock steps, rule files, the gateway, cancellation and `party` matching. Workers were paused for 3 s to make them
lag, but the offer of several deltas was not observed directly. Commit 703d509 was not run with split sweeps or kills of single nodes.

**Run 6, after the fix 42405f3, passed the checks of P1 to P8.** It had run 4's configuration and kinds of fault, old disks for every role, and two outages of the majority, a pause and a
partition of 6.7 s each. No 429 arrived during either, and the checker detected a planted one. It added 140 wider sweeps with deadlines of 2 s, but only 20 were answered and one of those took
over 500 ms, so handovers of up to 1 s are barely covered. The configurations of runs 2 and 3 were not repeated on this commit. An earlier attempt recorded nothing, because the recorder did not start.

| Finding in run 6 | Evidence |
| --- | --- |
| Saturation by screens starves sweeps, with or without an outage | 64% of sweeps were refused. Before the first outage, six intervals of 9.8 to 17.3 s had no answered sweep. After the pause, the first took 10.2 s, and came 0.5 s after screens fell from 3,000/s to 2,400/s. Of the 230 failures until then, 176 were `cause=capacity` with a median `predicted_ms` of 1,340, 6 `cause=capacity` with `wait_ms`, 37 `cause=rejection` from busy workers, and 11 timeouts. After the partition it took 1.0 s; screens and rule changes took at most 1.1 s both times |
| A refusal's `remaining_ms` can exceed the request's deadline | `remaining_ms=2260` for a sweep with a deadline of 73 ms. The cause was not established |
| HTTP responses reached the caller over 50 ms past the deadline | 239: 232 at a pause of their coordinator, 6 during a partition or packet loss, and 1 without an established cause |

## Single statements

287 checks cover validation, row identity, idempotency, mass deletion, rule files, 14 routes for each role and after
revocation, the limits, and invalid input on each of the 14 node ports, none of which replied. All pass after the fixes below.
A revocation reached another coordinator within 0.75 s. 50,001 scans were refused in 0.3 s, and 500,001 rules in 1.1 s.

With 7 to 10 cores busy on one query, the workers' CPU use fell below 0.5 core within 100 ms of a timeout, a disconnect or a
SIGKILL of the coordinator.

## Findings

| Finding | Fix | Test |
| --- | --- | --- |
| An 18 MB screen ended a coordinator with a 96 MiB heap. The memory budget counted one of three copies of each scan, and only after decoding | All copies are reserved before decoding | `SmallHeapIT` |
| A request or response above a quarter of either end's heap was dropped on every attempt, and timed out | The transport fails the request with `LIMIT_EXCEEDED` | `NettyNetworkTest`, `SmallHeapIT` |
| The client port had no request rate limit | 100,000 a second for each token, as over HTTP | `ScreenTest` |
| HTTP read and parsed the body of a token without the route's role, and answered 400 if it was invalid | 403 from the headers. The gateway does not know its token's roles, and still reads the body | `HttpServerTest` |
| No scripted test showed that a sweep reads a station that only its pin reveals | None needed | `SweepTest` |
| A screen with an expired scan gets verdicts and `stored=false`, not 400 | Intended, and now documented | `StoreTest` |
| After SIGSTOP of a coordinator, workers stayed busy for all 600 ms that were sampled, on rows with `cost_factor` 100 and a 30 s deadline. A machine that loses power is just as silent | A lease of 80 ms on tasks, which any message from the coordinator renews | `WorkerTest.suspendsTheTasksOfASilentCoordinatorUntilItResumes` |

The slow-disk case of `HttpContractIT` was changed to wait until its fault is applied. It is as strict as before: the delay,
the deadline and the assertions are the same. The node replies only after it has applied the settings, so the wait removes
only a race in which the write was synced before the disk became slow.

Not covered here: partitions, power loss, clock steps, TLS, membership changes, and the Java client's failover and version
order. The simulator, the integration tests and [real-machines.md](real-machines.md) cover those.

## Soak

Commit 0c14540, 30 minutes, 11 nodes: 200 scans/s, 4 sweeps/s, 20,000 rules with a change of 20 every 3 s, a retention of 2
minutes and a decision log of 16 MiB. All 180,000 screens, 7,200 sweeps and 600 changes were answered with 200. Measuring the
live heap forces a full collection, so it was sampled on one node of each role, and the RSS is that of the others.

| Role | RSS at 4 and 30 minutes, MiB | Live heap at 4 and 30 minutes, MiB | Disk from 4 to 30 minutes, MiB |
| --- | --- | --- | --- |
| Intake | 155 to 166; 159 to 168 | 10.1; 10.2 | Between 4.7 and 5.8 |
| Rule, mixed | 177; 178 | 13.1; 13.3 | None |
| Coordinator | 227; 232 | 10.5; 10.6 | Between 14.9 and 15.8 |
| Catalog | 159; 162 | 14.2; 16.0 | From 1 to 2 |

The guess that the serial collector would let RSS climb to `-Xmx` did not hold at this load and duration, though the
coordinator's RSS still rose by 0.2 MiB a minute. Only the catalog's live heap grows, by about 3.5 KiB for each version; it keeps
every version by design.

## Repeat with handovers of up to 2 s

A fifth model, which had written none of the code, ran the recorder and checker of the fourth on commit f50cd1a, over TLS on loopback. Up to two
clusters shared 22 cores of a busy host, at load averages of 31 to 98. Each had 4 coordinators and 4 join workers, and 96 s of load.

- **Load:** as on separate machines, with 1 to 4 writers that each wait 0.2 to 2 s between rule changes. All runs but 6 added 0.5 to 0.7 long sweeps a second, with deadlines of 2 to 5 s.
- **Faults:** 379 pauses and 366 kills. Each run paused the leader, followers, and 2 and then 3 coordinators at once; restarted the leader on an old disk and the other
  roles on empty ones; and partitioned the leader. It lost the catalog majority four times: by two pauses, a partition and a kill.
- **End of every run:** all nodes were killed during a burst of stores, and two returned on empty disks. Then every scan was swept, and every acknowledged key was replayed.

| Run | Intake nodes; replicas | Join, µs | Java screens/s | Requests | Rows checked | Versions | Long sweeps answered after 400 ms or more |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 8; 3 | 1,000 | 250 to 350 | 40,893 | 286,137 | 82 | 36 |
| 2 | 8; 5 | 1,000 | 250 to 350 | 40,854 | 288,317 | 43 | 40 |
| 3 | 68; 3 | 330 | 400 to 900 | 72,379 | 501,949 | 89 | 20 |
| 4 | 8; 3 | 1,000 | 250 to 350 | 40,812 | 201,060 | 29 | 20 |
| 5, saturated | 8; 5 | 1,000 | 1,200 to 1,600 | 141,740 | 547,677 | 158 | 5 |
| 6 | 8; 3 | 0 | 1,500 to 3,000 | 217,751 | 1,054,390 | 193 | 0 |
| 7 | 8; 5 | 1,000 | 250 to 350 | 41,072 | 292,863 | 142 | 38 |
| 8 | 8; 3 | 1,000 | 250 to 350 | 40,933 | 285,269 | 76 | 39 |
| 9 | 68; 3 | 330 | 400 to 900 | 72,475 | 731,962 | 121 | 41 |

**No run violated P1 to P5, P7 or P8.** All 71,939 queries without a majority got `CATALOG_UNAVAILABLE` or `DEADLINE_EXCEEDED`, 14,323 of them in run 5. No error
carried a verdict. The checker detected all 19 errors planted in each record. Runs 3 and 9 answered 1,552 Java sweeps of all 68 stations, and 72 of 79 traced screens in run 6 shared a plan.

| Finding | Evidence |
| --- | --- |
| **Rule changes did not always succeed within 2 s of a paused majority's return** | 2,134 ms in run 2, where the change waited for a handover behind a sweep with a deadline of 5 s. 4,409 and 2,419 ms in run 4, on a starved host. The first screen took at most 213 ms in all 27 returns from a pause or partition |
| After a majority's restart, the first acknowledgement could take over 2 s too | 2.0 to 2.9 s after the last replica began to open its log, in runs 2, 4, 5 and 7; the writers' own waits were not subtracted. Screens took at most 1.5 s |
| The checker reported one late Java answer under P6 | 0.24 µs past a deadline of 25 ms in run 3, which is one unit of the record's resolution. The recorder reads the clock after the client does |
| HTTP responses reached the caller over 50 ms past the deadline | 1,727: 1,075 at a pause of their coordinator, 646 others in runs 3 and 4, which overlapped at a load average of up to 98, and 6 without an established cause |
| A refusal's `remaining_ms` can still exceed the request's deadline | `remaining_ms=2633` for a sweep with a deadline of 500 ms in run 7 |

Not covered: power loss, packet loss, clock steps, membership changes, tokens and roles, limits, retention, the gateway, cancellation and `party` matching.
Handovers were seen only through the clients' timings, so their limit of 2 s was not checked directly.

### Repeated on commit 25073ca

The design review's fixes changed the handover again. Their author ran the same harness and checker, unchanged, with the configurations of runs 1, 6 and 9, and with 5 replicas and 4 writers.
**There was no violation** in 372,330 requests, 2.4 million rows and 579 versions, and all planted errors were detected. Every query without a majority got 503 or 504. After returns from a pause or
partition, screens in the three small clusters succeeded within 44 ms and rule changes within 1.5 s. Four of 67,567 Java errors came over 50 ms late, while three clusters shared the host. The saturated configuration was not repeated.

The documented 2 s now bound only queries, since an acknowledgement never had such a bound. A refusal now names the limit that it applied, instead of `remaining_ms`.

## Repeat on the rebuilt engine

A sixth model, which had written none of the code, used a new Python recorder and checker with its own matcher and its own scorer jar. Each cluster had 5 intake, 2 rule,
1 mixed and 3 coordinator nodes on loopback, at load averages of 33 to 116. Runs 3 to 5 split each sweep by replica group.

- **Load:** screens with resends, sweeps and recalls, over HTTP and one Java client. Over HTTP also stores, rule reads, and rule changes, a third of them with a timeout of 10 ms.
- **Faults:** pauses; partitions; kills of the leader, an intake node, a rule worker and a coordinator together, on old, empty and kept disks; five losses of the catalog
  majority, two of them with an old disk that could have completed a stale one; a restarted majority beside dead replicas.
- **Operations:** a revocation with a partitioned coordinator; scorers that throw, sleep and spin; a scorer rollout; a new station; replacement of every catalog replica and
  an intake node; a restore onto empty catalog disks.
- **End of every run:** all nodes were killed, and two returned on empty disks. Every scan was swept twice and recalled, and the idempotency keys since any restore were replayed.

| Promise | Check |
| --- | --- |
| P1 | Each verdict and score, from the acknowledged changes and the reported digest; digests in the order of their activation |
| P2 | One version for each key and one change for each version; the content of each rule read |
| P3, P4 | No version below one that any caller had received before the request; the Java client's order of delivery |
| P5, P6 | Row identities, order and counts; no verdict in an error; `failed_rows` only on request and for poison rows; response times |
| P7 | Only 503 or 504 without a majority; an answer from a restarted majority |
| P8, recall | Every selected scan confirmed before the query, and no other than those sent; `previous_verdict` and milder versions in between |
| Manual | A rejected request stores nothing; a revoked token is refused; version numbers jump after a restore |

| Run | Commit | Kind | Replicas | Requests | Rows checked | Rows required of sweeps; recalls | Versions |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | dcd1395 | Faults | 3 | 31,716 | 381,505 | 263,779; 47,091 | 262 |
| 2 | dcd1395 | Operations | 3 | 43,752 | 779,917 | 594,709; 102,550 | 381 |
| 3 | 2e5b9cd | Faults | 5 | 29,736 | 337,110 | 222,332; 61,973 | 224 |
| 4 | 88101ee | Faults | 5 | 30,769 | 414,882 | 285,071; 51,238 | 260 |
| 5 | 88101ee | Operations | 3 | 43,469 | 891,436 | 677,333; 122,700 | 389 |

**No run violated P1 to P5 or P7, nor P8 if a sweep and its repeat are one query.** The checker detected the seven errors planted in each record. One further run was stopped
early for an error in the harness, with no wrong answer until then.

| Finding | Outcome |
| --- | --- |
| With every catalog disk old by two topology epochs, the catalog served after 5 s. A separate reproduction found this | Fixed before run 4; see [catalog-witnesses.md](catalog-witnesses.md) |
| In run 2, a screen that raced a revocation got 401, and its scan was stored | Fixed before run 4. The Java client's retry could still end in `UNAUTHENTICATED`, which was fixed after these runs |
| In runs 4 and 5, three repeats under one `Idempotency-Key` lacked scans confirmed 8 to 26 ms before them | Each was confirmed after the start of the first copy, which was still running. Fixed after these runs; see [version-rebase.md](version-rebase.md#a-reused-idempotency-key) |
| A failed write of a new term leaves Ratis's `raft-meta` truncated. The replica then cannot open its log, and its status says to empty the directory | Fixed after these runs: a hard link retains the last term and vote that the replica acted on. A reset to term 0 was rejected, because every disk can fill at once |
| Once in 14 injections of failing writes, the replica's process exited | Its log could not be written either. Two causes were [found and fixed](#why-a-replica-with-failing-writes-exited) after these runs |
| The Java callback saw answers past the deadline: 10 in run 4, by up to 11 ms, and 4 in run 5, by up to 0.3 ms | The client reads the clock just before it completes the future. A stall after that is likely, and not proven |
| Some HTTP responses came over 100 ms late, most of them during the random pauses | The cause of the others was not established |
| Stores succeed for up to 1.2 s without a catalog majority | That is the token lease, and P7 does not cover stores. The checker was changed to allow it |
| Of 1,500 concurrent sweeps of 12,000 rows, 750 got `INPUT_UNAVAILABLE` from running replicas, and 230 were answered | No node died. Fixed after these runs; see [scan-reads.md](scan-reads.md#busy-replicas) |

Data written by d38593a opened whole: 5,000 scans, 25 versions with up to 30,000 rules, tokens, an added station, the decision log, the cluster file and a backup.

Not covered: power loss, separate machines, packet loss, clock steps, retention, and TLS or the gateway under load. Only four explained sweeps were rebased onto a newer version.

### Review of changed fault tests

| Test | As strict as at d38593a? |
| --- | --- |
| `CatalogRecoveryIT.refusesWithoutMajority` | Yes. It only waits until SIGSTOP has taken effect |
| `DiskFaultTest` | Yes, with more cases. Its three-block cases now damage a sealed segment, which the journal cannot restore |
| `DiskTest` | Yes: power loss now damages more. It no longer asserts that `MemoryDisk.copy` is independent |
| `RecoveryTest` | Yes. The reordered writes keep the merge from being bypassed |
| `RollingRestartIT` | **Not quite.** It no longer requires a round of traffic while each node is down, and nodes are drained before they stop |
| `RatisLogIT` | Yes. It gained witnesses, cases and assertions |
| `BackupTest` | Yes. Its expected tokens and version follow the new behavior |
| `RandomFaultRun` | Yes. Two sweeps for each change equal the former one for each of two clients, and seeds 1 to 40 keep their faults |

Commit 37e96c1 later made a replica restore a `raft-meta` that a failed write had truncated. It recovered in all of 12 injections, and did not exit in 18.

### Why a replica with failing writes exited

Four clusters ran under rule changes, while one or two replicas at a time got a file size limit of 0 for up to 4.5 s, alone or with a pause or restart of another replica.

| Build | Injections | Exits |
| --- | --- | --- |
| Before | 149 | 2, both with `File too large` from the main thread |
| Before, without a status file | 218 | 0 |
| After | 239 | 0 |

The first guess, an uncaught exception on a Ratis thread, was not what these runs showed: a replica that was not ready yet halted because it could not write its status
file. But the guess was a second fault. When Ratis has closed itself, a rejoining peer's request for the log's end threw on a thread of ours. `RatisLogIT` provoked that in
both of two tries. Which of the two caused the original exit cannot be known.

### Tests restored since

| Test | Change |
| --- | --- |
| `RollingRestartIT` | The original case is back beside that of `cluster restart`. Each reads only what the nodes logged during it |
| `DiskTest` | Asserts again that `MemoryDisk.copy` is independent, and now also that it is durable |
| `RuleDistributionTest` | Has the limit of 16 pending versions, which left with `VersionHandoverTest` |
| `MembershipIT` | Sweeps a new replica group before its node starts, and fails without that fix. With 400 ms deadlines during three `node add` commands, d38593a failed 273 of 1,067 sweeps, and this build 0 of 1,203 |
| `CostModelTest` | See below |

The old planner kept a row off a slow intake node if it would take over 20% of the slack, and was tested with a row of 60 times the cost, which takes 40%. The cost model's limit
is just under half, after which no replacement could finish, and its test had moved to 100. It now has the boundary, 60 and 70. A limit of a third, which 60 exceeds, was simulated.
With streams of such rows and pauses it missed 0 instead of 1 of 650,000 screens. On `hot-spots` and `rack-stampede` neither missed any, and it raised the sweeps' p99 by 8 and 9 ms. The model stays.

### Caveats in the manual

| Statement | Outcome |
| --- | --- |
| "Traces hold no scan fields" | False: the message of `SCORER_FAILED` reached the role `monitor`, and that of an invalid scan the trace collector. Fixed |
| A gateway resends unconfirmed scans "for you" | It does so from memory, and its caller never learns the outcome. The manual now says so |
| Replicas cannot notice that all their disks were emptied | Left. It is beyond P8, and needs a record outside the group |
| A decision log has one copy, and a crash loses its backlog | Left, and reported as a gap. Replicating it would add a write to every screen |

## Separate machines, with power loss

A seventh model, which had written none of the code, deployed the release archive by [operations.md](../../docs/operations.md#deploy), with TLS but without systemd.
Nine virtual machines with one or two cores ran 5 catalog replicas, 3 coordinators, 3 join workers and 5 intake nodes. One more was a spare, and one sent the load
through a new Python recorder, with its own matcher and scorer jar. A power loss killed a machine's processes and dropped its unsynced writes, as a control file confirmed.

- **Load, about 12 minutes:** screens with resends, stores, invalid requests, poison scans, sweeps, recalls, rule reads, two rule writers that lose a third of their first acknowledgements, and
  tokens that are created, used and revoked. A quarter of the requests went through a gateway, and so through the Java client.
- **Power loss:** of single machines; of a catalog majority, with one replica returning on an old disk; and of all machines, seven times in each run, once during their start.
- **Network:** a split of the fleet, two one-way partitions, a partial one, and 20 s with 8% loss, reordering and duplicates.
- **Operations:** an emptied intake disk and catalog disk; a machine with three nodes destroyed and replaced at a new address; a scorer that throws, sleeps and spins on one machine;
  a scorer rollout; a backup, the loss of every catalog disk and a restore. Run 2 also moved two clocks by 5 minutes, and restored with other scorers in the cluster file.
- **Checks:** those of the previous section, except the Java client's order of delivery. After the last power loss, every scan was swept, and every key that the restore kept was replayed.

| Run | Commit | Requests | Rows checked | Rows required of sweeps; recalls | Versions | Responses without a majority | Responses to revoked tokens |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | b6e2596 | 100,656 | 1,704,988 | 1,138,993; 327,999 | 1,167 | 261 | 5,024 |
| 2 | 3966c05 | 94,425 | 1,637,183 | 1,081,488; 322,276 | 1,033 | 298 | 4,777 |

**Neither run violated P1 to P5, P7 or P8, no error carried a verdict, and no revoked token was accepted.** The checker detected the five errors planted in each record.
38 and 34 HTTP responses came 100 to 450 ms past their deadline, all while the caller's own connections lost packets, and none through the gateway. Screens succeeded again 14 to 17 s
after a power loss of all machines, which were restarted after 2 s.

| After a power loss or damage | Outcome in both runs |
| --- | --- |
| A snapshot that a replica had just installed | Same checksum |
| A backup, the secrets and the cluster file, just after their commands returned | All 39 files had the same checksums |
| The decision log, compared with every answered screen | **It is not durable at the answer,** as the manual says: 17 of 62,166 and 40 of 58,469 screens were lost, at most 199 ms after the last surviving record. A search reported a gap for each |
| 51 zeroed pages in a decision log | The 60 and 20 screens that vanished were each in a reported gap |
| A zeroed page in an idle segment | The scrubber found it, and all 37 and 34 scans were copied back. The oldest of 11 segments took 310 s |

The runs and a review of the source since d38593a found these. Each has a test that fails without its fix.

| Finding | Found by | Test |
| --- | --- | --- |
| A replaced intake node that was still running kept answering reads for a station that had been added during its uptime. The end of a recovery cleared a local variable instead of the field | Review | `MembershipTest` |
| After the loss of every catalog disk, the scorers came from the catalog's cluster file. That activated scorers which were only staged, or named ones that no worker held | Review; run 2 confirmed the fix | `CatalogRecoveryTest` |
| A restore of about 30 MB took 20 s. Every page waited 1.26 s for the token leases, although only the last can replace tokens | Both runs | `CatalogRecoveryTest` |
| The `hedge` baseline failed the liveness check of seeds 5057 and 6761. A part has no known size, so it copied every long one, with all its joins, for the budget of one batch. It now copies only the part of a failed coordinator | Simulator | `SweepRootTest` |

`RollingRestartIT` again requires a round of traffic while an undrained node is down, though for one node of each role instead of all ten.

Not covered: a full disk, retention, overload, and a restore with no surviving node.

### Repeat after the last fixes

An eighth model, which had written none of the code, ran the same faults as run 2 on the release archive of 4b975ec. It added one recall without bounds after the last power loss, which covered 187,625 scans.

| Run | Commit | Requests | Rows checked | Rows required of sweeps; recalls | Versions | Responses without a majority | Responses to revoked tokens |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 4b975ec | 84,029 | 1,494,554 | 981,917; 325,354 | 948 | 264 | 4,281 |

**The run did not violate P1 to P5, P7 or P8, no error carried a verdict, and no revoked token was accepted.** The checker detected the five planted errors.
28 HTTP responses came 100 to 600 ms past their deadline, all while the caller's own connections lost packets, and none through the gateway.
Screens succeeded again 15 to 17 s after a power loss of all machines. The snapshot and the 39 files kept their checksums, and all 35 scans of the zeroed page were copied back.

The decision logs lacked 90 of 52,041 screens: 50 after power losses, in spans of up to 422 ms, and 40 in the zeroed pages. **The checker reported 22 of them as lost without a gap,**
because it expects the gap on the coordinator that received the request. Small screens are now forwarded, and all 22 lie in reported gaps of the coordinator that logged 83% of the screens.
That they were forwarded to it is an inference, because the record does not name the coordinator that ran a screen.
