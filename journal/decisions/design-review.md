# Design review

This review is independent of the authors of the code. It read the query path of the coordinator, the worker's admission, the client's query calls and the
simulator's random-fault mode. The rest of the tree was only searched: for duplicated lines, unreferenced methods and vocabulary.
The other modules had a [second review](#second-review), and later changes a [third](#third-review). No wrong answer or lost data was found.

It found one leak, which is fixed. A store for a new station got no response and never released its memory reservation if the
station became known while the store's own pin did not arrive by the deadline. A drain of that coordinator would not have completed.

## Findings, by importance

| Where | Finding | Outcome |
| --- | --- | --- |
| `QueryCall.rerunIfOlderThan` | Each delivered rule version started a full second attempt of a running sweep, and the stale attempt continued. In random-fault seed 647, one sweep ran at three versions at once on one join worker | Progress reports carry the pinned version, and the client cancels a stale attempt |
| `Planner.reroute` | It could choose a removed worker, whose replies are discarded | A removed worker is suspect, so it is chosen only if there is no other |
| `AttemptSupervisor`, `GroupRead`, `Attempt` | The failure detectors' thresholds were unnamed fractions of the slack, in three classes | `ProgressLimits` names them. Reads and joins keep separate checks, because a late read is repeated and a late join is replanned |
| `Row`, `Attempt` | A row's state was spread over four fields, which two classes wrote. Two of the three coordinator defects that the random faults found were there | `Row` has transition methods, which reject an illegal one in production too |
| `Engine` | It read the JVM's heap limit, so a simulated coordinator's budget depended on the host. Every class reaches shared state through it | The limit is injected. `Engine` stays: a query uses nearly all of its parts, and the tests run whole coordinators on a virtual clock |
| Names | `giveUp`, `check`, and `owner` for a summary | Renamed. `Trigger.TIME` still labels lost fragments and hedges, whose reasons say which they are |

## What needed no change

- The longest source file has about 400 lines, and `ArchitectureTest` checks the dependencies.
- Of the 40 largest pairs of similar lines, nearly all are field lists, constructors and message definitions that share only their shape.

Three unreferenced methods were removed.

## Second review

Also independent of the authors. It read the catalog, the Raft adapter, the transport, and most of the scan store, the HTTP server, the
command line, the launcher and the node. It did not read the console's scripts, the warm-up, or the scan store's index and digests.
It also sent inputs at the stated limits to a default cluster of 14 processes.

| Where | Finding | Outcome |
| --- | --- | --- |
| `bin/shunt`, `ShuntCommand` | **A wrong answer.** Under the C locale, as in cron, non-ASCII arguments and output were replaced, so `sweep --where` filtered on other text. A full disk under redirected output exited with 0. An argument that began with `@` was read as a file | Fixed |
| `RowPipeline`, `ResultSender`, `Reply` | Rule ids were outside every memory budget. With 2,000 rules that match every scan, a screen of 50,000 scans took a coordinator to 3.6 GB and its deadline; with 20,000, to 4.4 GB. A page had a row limit but no byte limit | Fixed: such a query gets `LIMIT_EXCEEDED` |
| `Sweep` | A valid `where` could have 5 MB, which an intake node compiles on its event loop for each page. One of 4.5 MB took 1.7 s and 8 replans for 5,000 rows | Limited to 256 KiB. It is still compiled for each page |
| `TopologyChanges` | A removal with an unknown outcome could undo a later addition | Fixed; see below |
| `TopologyChanges` | It accepted node ids that no cluster file or certificate can hold. An intake node can never be removed | One pattern for all three |
| `RequestForwarder` | Java clients could make a coordinator download 256 versions of 60 MiB at once. Only HTTP had a bound | Bounded by bytes |
| `RuleTable` | Reading a past version merged all rules after every 2,048 changed ones, on the executor that also evaluates changes | 10.3 s became 1.6 s for 200,000 rules and 10,000 versions; 2.2 s became 1.2 s for 20,000 and 20,000 |
| `DecisionLog` | It retained whole queries after their memory reservation had ended | Fixed |
| `ScanStore` | A transient read error marked a segment as corrupt until the next start | Fixed |
| `bin/release` | Six links in the archive's docs pointed outside it | Fixed |
| `RequestServer` | While the leader holds one import of over 32 MiB, a second is redirected for 3 s and ends in `OUTCOME_UNKNOWN`, although no replica accepted it | Open. `OVERLOADED` would be more useful, but needs proof that no earlier attempt was accepted |
| `TaskQueue` | It bounds tasks, but not their bytes | Open. No run below exhausted a worker's heap |

### Inputs at the limits

One run each, on a shared machine, before the fixes above. No node ended.

| Input | Outcome | Peak resident memory |
| --- | --- | --- |
| 50,000 scans in 66 MB | Answered in 3.2 s | Intake 260 MB |
| 12 of those at once, on 3 coordinators | 8 answered and 4 refused with 429, all within 9.3 s | Coordinator 1.6 GB |
| A sweep of 2,000,000 rows, all listed | 7.3 s. One of more rows got 413 after 6.6 s, because it must read that many first | Intake 276 MB |
| 4 of those at once, on one coordinator | 3 answered in 18 s, and one 429 after 11 s | Coordinator 3.6 GB |
| 200,000 rules; 500,000 in 56 MB; 500,001 | 4.6 s; 15.6 s; 413 after 1.1 s | Catalog 0.8 GB, worker 0.6 GB |
| 4 imports of 500,000 at once | One version, one 429 and two `OUTCOME_UNKNOWN` | Catalog 1.0 GB |

### Base epochs

- Using the coordinator's pin as the base needs no client, but misses a request that waits in the socket of a paused coordinator. It is
  only the fallback.
- Requiring the newest epoch, as `base_version` does, makes parallel drains of different nodes conflict. Retrying those in the client
  would bring the defect back for an HTTP caller that has already timed out.
- Chosen: a conflict only with a later change of the same member or token. The catalog already kept the last 256 request ids, which
  now carry their epoch and subject.

### Revocation

Refusing peers that are not in the topology was rejected. It misses the usual case, a replaced machine, whose id stays. It would also drop
a new node's messages until every peer has the new topology. A fingerprint in the topology would cover both, but makes each renewal a catalog
change, and a node needs the catalog before it can verify the catalog. A file of revoked certificates costs one rolling restart.

### History

The soak showed 3.5 KiB of heap for each version. That is the log since the last snapshot, which is bounded; after a snapshot a version
costs 0.7 KiB. Truncation would break the promises that past versions stay readable and that an idempotency key never expires, and a hard limit would
refuse an urgent rule. So the docs state the cost and a procedure, and an alert fires at 100,000 versions.

### Tests that could fail by chance

| Test | Cause |
| --- | --- |
| `RatisLogIT`, `RandomFaultsIT` | Each replica drew one of 3,000 ports, probed it and released it before it listened. Two replicas of one catalog or of two JVMs could draw the same. One run failed to bind at a first start, which rules out a listener that closes late. A bound socket now holds each port |
| `NettyNetworkTest` | It listened again on a released ephemeral port |
| `DemoIT` | Its own `java.io.tmpdir` gave it a port registry of its own, beside that of the other test JVMs |
| `HttpServerTest` | It assumed that two requests arrive within a second |
| `HttpContractIT`, `QueryCommandsIT` | They assumed that every node answers a status probe within a second, and that readiness changes at once |

### Four edits of failing tests

| Test | Verdict |
| --- | --- |
| `runsNothingThatExpiredWhileItWasPaused`, with a first message | As strict. A real connection has its baseline from the handshake, and the test fails if the worker ignores the delay |
| `learnsTheCostOfAHeavyStream`, from 20 to 30 samples | Looser without need: it passed with 20 |
| The stub coordinator that answers a suspension | As strict. It does what `Dispatcher` does |
| The coverage test, from 6 or 7 coordinators to exactly 25 | Stricter, but it lost the subsets of 48 that do not divide evenly |

## Third review

Also independent of the authors. It read the changes from 55cc22a to 7e60c12, tests included, and the largest source files. It found no
wrong answer and no lost data. The faults below were found by reading, and none was reproduced.

### Findings in the query path, the catalog and the client

They are stated as of 7e60c12. Every proposal was carried out, with three exceptions. `BulkFileWriter` logs its fallback but keeps it for writes, which a file system
with large blocks can refuse. Three test-only methods stay, since tests need them. `ScanDecoder` keeps its linear search for up to eight scans, whose gain was not measured alone.
`QueryScheduler` also lost its pacing to `BatchPacer`.

| Where | Finding | Proposal |
| --- | --- | --- |
| `AttemptSupervisor` | After raising the rows' costs it plans again, and does not check that plan, which can name the stalled worker. The version check is off while a screen joins ahead of its pin. An unusable duplicate is planned again on each tick | One method that plans and checks |
| `SplitSweepCall` | The row limit applies only once every part has arrived. A part's restarts have no bound but the deadline. The call has no timer, so an exception while it merges would leave it pending | A running sum, a restart limit and a timer |
| `QueryRequest` | After its end, another thread reads its version and replan count from a shared query that still runs. Only exported spans are affected | Copy both at the end |
| `VersionHandover` | A coordinator that disconnects during a handover is awaited, for up to 250 ms | Count the disconnect as consent |
| `CatalogStateMachine` | The newest compiled delta shares the memory of its whole command, and retains it past a snapshot | Copy it |
| `BulkFileWriter` | Any write error silently turns direct writes off | Fall back only if the file cannot be opened for them |
| `Query`, `Call`, `RuleSubscription`, `RowSet` | Each has a second job: the accounting of shared requests, a call without attempts, building an index, and a zone map | Extract those |
| `RowPipeline.takeWindow` | One deque holds two queues, and a flag selects between them in four places | Two queues |
| `ScanParser.isEvidentlyValid` | It repeats `Scan`'s validation | Keep it: a test compares both on mutated bytes, and `Scan` refers to it |
| Four methods | Only tests call `EncodedScan.decode`, `RuleIndex.countBaseCandidates`, `TransportFaults.heal` and `MemoryDisk.setCapacity` | Remove them |

Two suspicions were wrong. Stored versions also share the memory of their compiled deltas, but each snapshot releases it. A refused restore adds no tokens.

### Changes in the other modules

None changes behavior.

| Where | Finding | Outcome |
| --- | --- | --- |
| `RecordEncoder` | It held both the record's format and a byte buffer with digit and escape routines | The buffer is `JsonBuffer`. Its speed was not measured again |
| `PeerCoordinator`, `LocalCluster` | A row's fields were extracted in two places, and so was the report of an exited node | One method each |
| `SimulatedNetwork` | Observers were filters that dropped nothing | `observe` |
| `VirtualScheduler`, `LaunchOptions` | An unused counter, and a constant that only tests used | Removed |
| The command line's tests | The same rule, launch options and check of an invalid JVM flag, up to five times | In `TestCluster` |
| `docs/client.md` | It promised parts of at most 16 groups, also with too few coordinators | Corrected |

## Review of 7e60c12 to f50cd1a

An independent reading found no wrong verdict, version regression or lost data, and no lost or loosened assertion. It did not cover `BatchPacer`, the peer, the launcher or the transport. Most findings follow from handovers of up to 2 s.

| Finding | Action |
| --- | --- |
| After a large import and a further change, or 64 changes, workers could evict the version that pins still return | Eviction by size waits 3 s, and at most 16 versions are ahead of the pinned one |
| A refusal was held for the handover, the client's hedge fired, and the caller got `OUTCOME_UNKNOWN` | Refusals other than a conflict leave at once, without the new version |
| Without other queries, a finished sweep did not notice the early end of a handover | It requests a pin every 50 ms |
| A follower outside the acknowledgement's majority kept its old timer | That round asks every replica |
| A sweep whose deadline precedes the handover's latest end uses the previous version, and can be rerun | Documented. Avoiding it needs a handover that promises its end |
| 100,000 running queries, or a full memory budget, give 429 even without a catalog majority | Left, and documented: neither guesses a version |
