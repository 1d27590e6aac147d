# Journal

The journal records how Shunt came to be as it is, including the options that failed. An entry describes the code of its time; the [manual](../README.md#documentation) describes today's.

- [decisions/](decisions) has one file for each design decision: the problem, the options with their measurements, and the choice.
- [bugs/](bugs) has one file for each fault that was investigated: its trigger, its cause and the fixes that were tried. The file's name gives the symptom.

## Decisions

- [Admission and shedding](decisions/admission-estimates.md)
- [Sweeps near the join capacity](decisions/sweeps-near-capacity.md)
- [Backlogs on shared workers](decisions/worker-backlogs.md)
- [Separate timers for pins, batches, writes and reads](decisions/batch-timers.md)
- [The window for short batches of screens](decisions/screen-window.md)
- [The baseline](decisions/baseline.md)
- [The baseline of `peak-cell`](decisions/peak-baseline.md)
- [Catalog generations](decisions/catalog-generations.md)
- [Recovering a lost catalog](decisions/catalog-recovery.md)
- [Catalog replicas on old disks](decisions/catalog-rejoin.md)
- [Restarting a catalog majority without its dead replicas](decisions/catalog-witnesses.md)
- [Checking that sweeps are complete](decisions/checker-coverage.md)
- [The checker's speed](decisions/checker-speed.md)
- [Enforcing the deadline in the client](decisions/client-deadline.md)
- [Client: failover and the order of versions](decisions/client-failover.md)
- [Cold start](decisions/cold-start.md)
- [Stalls at the first use of code](decisions/first-use-stalls.md)
- [The cost of a topology epoch](decisions/epoch-cost.md)
- [Pins that do not wait for an epoch](decisions/partial-pins.md)
- [Collector pauses](decisions/collector-pauses.md)
- [What the fixes after 0.2.0 cost](decisions/correctness-costs.md)
- [CPU limits with cgroups](decisions/cpu-limits.md)
- [The decision log's backlog](decisions/decision-log-backlog.md)
- [Recording a verdict before it is sent](decisions/record-before-sending.md)
- [Replicating decision records](decisions/replicated-decisions.md)
- [The feed's position](decisions/decision-feed.md)
- [Tables: the format of old rows](decisions/tables.md)
- [Columns in tables](decisions/table-columns.md)
- [Searching the decision logs](decisions/decision-search.md)
- [Diagnosing a node without a token](decisions/monitor-port.md)
- [The Prometheus Java client](decisions/prometheus-client.md)
- [Design review](decisions/design-review.md)
- [The Flink baseline](decisions/flink-baseline.md)
- [CPU time for each scan, with the second engine](decisions/engine-overhead.md)
- [An event loop for each core](decisions/event-loops.md)
- [The first engine's published figures](decisions/first-engine-figures.md)
- [1,000 machines: pins and wide sweeps](decisions/fleet-growth.md)
- [Restarting a whole fleet](decisions/fleet-restart.md)
- [The gateway's spool](decisions/gateway-spool.md)
- [Versioned configurations of a replica group](decisions/group-configurations.md)
- [Home coordinators](decisions/home-coordinators.md)
- [Overload at a coordinator](decisions/coordinator-overload.md)
- [Plain HTTP callers](decisions/http-forwarding.md)
- [Shedding HTTP overload](decisions/http-overload.md)
- [The HTTP server](decisions/http-server.md)
- [Time through each interface](decisions/interface-timings.md)
- [Interleavings that break naive designs](decisions/interleavings.md)
- [JVM flags and warm-up](decisions/jvm-warm-up.md)
- [Large queries beside screens](decisions/large-queries.md)
- [The load generator and its histories](decisions/load-generator.md)
- [Attributing misses](decisions/miss-attribution.md)
- [The peer stack](decisions/peer-stack.md)
- [The cluster version](decisions/cluster-version.md)
- [Settings that the catalog owns](decisions/catalog-settings.md)
- [Pins in a fleet of hundreds of coordinators](decisions/pin-relay.md)
- [Independent check of the promises](decisions/promise-check.md)
- [The second query engine](decisions/query-engine.md)
- [A physical plan, and `on_demand` scorers](decisions/physical-plan.md)
- [Moving a task by cost](decisions/move-costs.md)
- [Ratis 3.3.1 against the Raft paper](decisions/ratis-review.md)
- [Real machines](decisions/real-machines.md)
- [Recall](decisions/recall.md)
- [Recall jobs](decisions/recall-jobs.md)
- [Rolling restart](decisions/rolling-restart.md)
- [Testing and measuring two releases](decisions/two-release-tests.md)
- [The roofline of `larkspur`](decisions/roofline.md)
- [Distributing and activating rule versions](decisions/rule-distribution.md)
- [Bans that wait](decisions/staged-changes.md)
- [Proposals and schedules](decisions/proposals.md)
- [The audit trail, and tokens that expire](decisions/audit-trail.md)
- [Importing spreadsheets without changing their meaning](decisions/rule-import.md)
- [Changes that remove only the bans their author has seen](decisions/rule-change-bases.md)
- [The rule index](decisions/rule-index.md)
- [What "ignoring punctuation" means](decisions/rule-matching.md)
- [When a mid-query rewrite is safe](decisions/safe-rewrites.md)
- [Group commit for scans](decisions/scan-commit.md)
- [Torn pages and lost ends in the scan store](decisions/scan-durability.md)
- [The scan quorum](decisions/scan-quorum.md)
- [Reads and repairs in proportion to their rows](decisions/scan-reads.md)
- [Recovery of scan replicas](decisions/scan-recovery.md)
- [The scan store: segments or RocksDB](decisions/scan-store.md)
- [Tests of scheduler mechanisms](decisions/scheduler-tests.md)
- [The scheduler: what caused misses, and what each mechanism gains](decisions/scheduler.md)
- [Identifying scorers](decisions/scorer-digest.md)
- [Scorer rollout without restarts](decisions/scorer-rollout.md)
- [Isolating scorers](decisions/scorer-isolation.md)
- [One scan ended every worker (K22)](decisions/scorer-processes.md)
- [Sealed scorer files, and processes for each scorer (K71)](decisions/sealed-scorer-files.md)
- [Batches and a declared concurrency for scorers](decisions/scorer-batches.md)
- [A scorer of 5 ms in child processes](decisions/costly-scorers.md)
- [Shared health, and why screens miss with 320 clients](decisions/shared-health.md)
- [Simulator and checker](decisions/simulator.md)
- [The old engine under a real site's load](decisions/site-baseline.md)
- [Stampede control and the data path](decisions/stampede-control.md)
- [Sweeps that starved on the fastest workers](decisions/surge.md)
- [Halving the client's constants, and a hot replica group](decisions/thin-client.md)
- [When a revocation takes effect](decisions/token-revocation.md)
- [Topologies and rule versions in a fleet of thousands](decisions/topology-distribution.md)
- [Transport: event loop, dead connections and TLS](decisions/transport.md)
- [Doubtful scans match, and doubtful items are refused](decisions/doubtful-items-and-scans.md)
- [Searching all guesses of a damaged text](decisions/guess-lattice.md)
- [Matching version 5: word variants](decisions/word-variants.md)
- [Rule statistics](decisions/rule-statistics.md)
- [Whole names and fuzzy names](decisions/fuzzy-names.md)
- [Shadow rules and match details](decisions/match-details.md)
- [Each rule version has a matching version](decisions/pinned-matching-version.md)
- [Automatic repair, and the layout for zones](decisions/automatic-repair.md)
- [Pinning a rule version](decisions/version-pin.md)
- [Reuse of scores and verdicts across queries](decisions/result-reuse.md)
- [The peak load on real machines](decisions/fleet-peak.md)
- [The figures of release 0.5.0](decisions/release-0.5-figures.md)
- [The figures of release 0.6.0](decisions/release-0.6-figures.md)
- [Slowed coordinators and refused parts](decisions/slow-coordinators.md)
- [Rebasing a running query onto a newer version](decisions/version-rebase.md)
- [Names and codes as people write them](decisions/wider-matching.md)
- [What matching version 6 widens](decisions/matching-version-6.md)
- [Costly rows](decisions/costly-rows.md)
- [What a change asserts](decisions/asserted-rules.md)
- [Where a coordinator's runs are recorded](decisions/coordinator-run-numbers.md)
- [Readers of records that neither starve nor disturb](decisions/readers-of-records.md)
- [One bound for writes, purges and recoveries](decisions/retention-bound.md)
- [Finishing a change of the replicas](decisions/seal-progress.md)
- [The order of a scorer's settings](decisions/settings-order.md)
- [Measuring where the time goes](decisions/time-profile.md)
- [Where the time goes on the fleet: 0.5.0](decisions/time-on-the-fleet-0.5.md)
- [Where the time goes on the fleet: 0.6.0](decisions/time-on-the-fleet-0.6.md)
- [Slow start of a restarted coordinator](decisions/coordinator-slow-start.md)
- [Pins without relays, where the replicas can carry them](decisions/direct-pins.md)
- [Which late screens get a copy](decisions/hedge-admission.md)
- [Late parts and delayed nodes](decisions/late-parts.md)
- [What a message costs, and what the fixes of 0.6.0 cost](decisions/message-cost.md)
- [Bursts when nodes return and when load begins](decisions/return-bursts.md)
- [Screens first on starved machines](decisions/screens-first.md)
- [Batches that follow spare time](decisions/spare-time-batching.md)
- [A sweep's chain of waits](decisions/sweep-latency.md)
- [Time slices of the engine's threads](decisions/time-slices.md)
- [Repairs that end](decisions/repair-convergence.md)
