package io.shunt.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Action;
import io.shunt.api.BatchScorer;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.Scan;
import io.shunt.api.Scorer;
import io.shunt.protocol.Pin;
import io.shunt.protocol.PinListener;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.RowMatcher;
import io.shunt.protocol.RuleVersions;
import io.shunt.protocol.ScanSource;
import io.shunt.protocol.ScanWriter;
import io.shunt.protocol.ScoreRanges;
import io.shunt.protocol.ScorerDemand;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.SliceSource;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.Topology;
import io.shunt.protocol.VersionPinner;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.RowVerdictCodec;
import io.shunt.protocol.codec.RuleCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.runtime.Processor;
import io.shunt.protocol.wire.AdminResponse;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ExecutionMessage;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.GetDelta;
import io.shunt.protocol.wire.KeyedScan;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.QueryTrace;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.RowVerdict;
import io.shunt.protocol.wire.RuleForm;
import io.shunt.protocol.wire.ScanDigest;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.ScanSlice;
import io.shunt.protocol.wire.ScreenQuery;
import io.shunt.protocol.wire.SweepQuery;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.protocol.wire.VersionDelta;
import io.shunt.query.SchedulingPolicy;
import io.shunt.query.admission.HeapBudget;
import io.shunt.query.admission.MemoryBudget;
import io.shunt.query.cost.Lane;
import io.shunt.query.execution.EndedQuery;
import io.shunt.query.execution.delta.DeltaService;
import io.shunt.query.execution.delta.SharedDeltas;
import io.shunt.query.execution.result.DecisionRecorder;
import io.shunt.query.execution.result.Decisions;
import io.shunt.rules.RuleIndex;
import io.shunt.testkit.SimulatedBackgroundExecutor;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.TimerProcessor;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.worker.FilteredScanSource;
import io.shunt.worker.SliceReader;
import io.shunt.worker.StandInScorer;
import io.shunt.worker.ThrottledProcessor;
import io.shunt.worker.Worker;
import io.shunt.worker.WorkerSettings;
import io.shunt.worker.scoring.LoadedScorer;
import io.shunt.worker.scoring.ScorerAdapter;
import io.shunt.worker.scoring.ScorerLimits;
import io.shunt.worker.scoring.ScorerSandbox;
import io.shunt.worker.scoring.ThreadBatchRunner;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One coordinator and real workers on a virtual clock, with a scripted catalog and scripted replicas. */
final class TestCluster {
    static final Instant NOW = Instant.ofEpochMilli(VirtualScheduler.START_EPOCH_MILLIS);
    static final List<String> INTAKE_IDS = List.of("intake-0", "intake-1", "intake-2", "intake-3");
    static final List<String> JOIN_IDS = List.of("rule-0", "rule-1", "rule-2", "mixed-0");

    /** A worker reads it when it scores its first row. */
    ScorerLimits scorerLimits = ScorerLimits.UNDECLARED;

    BiFunction<Scorer, Processor, BatchScorer> scorerAdapter = (scorer, _) -> new ScorerAdapter(scorer);

    static final long MAX_HEAP_BYTES = 256 << 20;

    private static final ByteString TOKEN_HASH = ByteString.copyFromUtf8("token");
    private static final int PAGE_ROW_COUNT = 300;

    final VirtualScheduler scheduler;
    final SimulatedNetwork network;
    final Map<String, TestWorker> workers = new LinkedHashMap<>();
    final List<ClientMessage> clientMessages = new ArrayList<>();
    final List<EncodedScan> writtenScans = new ArrayList<>();
    final List<Consumer<Failure>> unconfirmedWrites = new ArrayList<>();
    final List<EndedQuery> endedQueries = new ArrayList<>();
    final List<Decisions> loggedDecisions = new ArrayList<>();
    final SimulatedNode coordinatorNode;
    final TimerProcessor deltaProcessor;
    long activeVersion = 1;
    int matchingVersion = 4;

    int pinRoundCount;
    long pinDelayNanos = 1_000_000;
    int unflushedWriteCount;

    int writeCount;
    boolean catalogAvailable = true;
    boolean hasTokenLease = true;
    boolean confirmsWrites = true;
    boolean observerThrows;
    /** If it is not null, records wait for it, and it completes with their failure or with null. */
    CompletableFuture<Failure> backgroundWrite;

    /** The scorers that follow {@code risk}, for each worker's processor. */
    Function<Processor, List<LoadedScorer>> furtherScorers = _ -> List.of();

    private final HeapBudget heap = new HeapBudget(MAX_HEAP_BYTES);

    /** The catalog size that deltas report. With 1, joining again is cheaper than any delta. */
    int ruleCount = 1;

    /** Every delta also has these forms. */
    final List<RuleForm> furtherForms = new ArrayList<>();

    /** No delta has these rules, which every version must have. */
    List<Rule> constantRules = List.of();

    long deltaDelayNanos = 1_000_000;
    String deltaHashPrefix = "hash-";
    String deltaOriginHashPrefix = "hash-";
    int deltaReadCount;
    BiConsumer<Scan, Processor> beforeScoring = (_, _) -> {};
    /** The catalog's topology, which the coordinator learns with its next pin. */
    Topology topology = createTopology();

    private final SimulatedNode client;
    Coordinator coordinator;
    private Topology pinnedTopology = topology;
    private long nextRequestId = 1;

    /** A worker with its replica's rows and its rule versions. Version {@code v} blocks parcels of at least v kg. */
    static final class TestWorker implements ScanSource, SliceSource, RuleVersions {
        final List<EncodedScan> storedScans = new ArrayList<>();
        final TreeSet<Long> versions = new TreeSet<>(List.of(1L));
        final Map<Long, Scorer> scorerByDigest = new HashMap<>();
        SimulatedNode node;
        Worker component;
        TimerProcessor processor;
        ScorerSandbox sandbox;
        ScanPage.Status refusal;
        long readDelayNanos;
        double cores = 1;
        Consumer<ScanFields> beforeJoining = _ -> {};

        /** Replaces the rule of every version. */
        RowMatcher fixedMatcher;

        /** Returns the rules of a version beside the usual one. They may test the scorer {@code image}. */
        LongFunction<List<Rule>> furtherRules = _ -> List.of();

        int getTaskCount() {
            return node.getContext()
                    .metrics()
                    .takeSnapshot()
                    .get("worker_tasks")
                    .intValue();
        }

        @Override
        public void read(ScanRange range, Consumer<ScanPage> onPage) {
            if (refusal != null) {
                onPage.accept(ScanPage.newBuilder().setStatus(refusal).build());
                return;
            }
            int start = range.getCursor().isEmpty()
                    ? 0
                    : Integer.parseInt(range.getCursor().toStringUtf8());
            int end = Math.min(storedScans.size(), start + PAGE_ROW_COUNT);
            ScanPage.Builder page = ScanPage.newBuilder()
                    .setStatus(end == storedScans.size() ? ScanPage.Status.COMPLETE : ScanPage.Status.PARTIAL)
                    .setNextCursor(ByteString.copyFromUtf8("" + end));
            storedScans
                    .subList(start, end)
                    .forEach(scan -> page.addRows(KeyedScan.newBuilder()
                            .setKeyHigh(scan.key().high())
                            .setKeyLow(scan.key().low())
                            .setPayload(scan.payload())));
            if (readDelayNanos == 0) {
                onPage.accept(page.build());
            } else {
                node.getLoop().schedule(readDelayNanos, () -> onPage.accept(page.build()));
            }
        }

        @Override
        public void readPage(ScanSlice slice, RowVisitor visitor, Consumer<ScanPage> onPage) {
            read(slice.getRange(), page -> {
                page.getRowsList().stream()
                        .filter(row -> (row.getKeyLow() & slice.getPartitionMask()) == slice.getPartitionIndex())
                        .forEach(row -> visitor.visitRow(
                                row.getKeyHigh(),
                                row.getKeyLow(),
                                row.getPayload().toByteArray(),
                                0,
                                row.getPayload().size()));
                onPage.accept(page.toBuilder().clearRows().build());
            });
        }

        @Override
        public ScanDigest findDigest(ScanSlice slice) {
            return null;
        }

        @Override
        public List<ScanSlice> splitSlice(ScanSlice slice, int maxRowCount) {
            return List.of(slice);
        }

        @Override
        public RowMatcher findMatcher(long version, ByteString contentHash) {
            if (!versions.contains(version)) {
                return null;
            }
            if (fixedMatcher != null) {
                return fixedMatcher;
            }
            RowMatcher index = RuleIndex.build(listRules(version), List.of("risk", "image"));
            return new RowMatcher() {
                @Override
                public Match match(ScanFields scan, int[] scores) {
                    return index.match(scan, scores);
                }

                @Override
                public @Nullable Match tryMatch(
                        ScanFields scan,
                        int[] scores,
                        int maxMatchCount,
                        Consumer<ScoreRanges> onRanges,
                        StepCounter steps) {
                    beforeJoining.accept(scan);
                    return index.tryMatch(scan, scores, Integer.MAX_VALUE, onRanges, steps);
                }

                @Override
                public int countBlockingRules(List<String> ruleIds) {
                    return index.countBlockingRules(ruleIds);
                }

                @Override
                public ScorerDemand findDemand(ScanFields scan, ScorerSet onDemandScorers, StepCounter steps) {
                    return index.findDemand(scan, onDemandScorers, steps);
                }
            };
        }

        List<Rule> listRules(long version) {
            return Stream.concat(Stream.of(createRule(version)), furtherRules.apply(version).stream())
                    .toList();
        }

        @Override
        public long getNewestVersion() {
            return versions.last();
        }

        @Override
        public long getVersionMask() {
            return versions.stream()
                    .mapToLong(version -> 1L << (versions.last() - version))
                    .sum();
        }
    }

    TestCluster(long seed, String policy, Map<String, String> tuning) {
        this(seed, policy, tuning, 200_000);
    }

    /** A join costs twice {@code scoreCostNanos}. */
    TestCluster(long seed, String policy, Map<String, String> tuning, long scoreCostNanos) {
        this(seed, policy, tuning, scoreCostNanos, /* ruleWorkerCores= */ 1);
    }

    TestCluster(long seed, String policy, Map<String, String> tuning, long scoreCostNanos, double ruleWorkerCores) {
        // Tests of the scheduler repeat the same scans, and need each query to compute them.
        this(seed, policy, tuning, scoreCostNanos, ruleWorkerCores, /* reuseCacheBytes= */ 0);
    }

    TestCluster(
            long seed,
            String policy,
            Map<String, String> tuning,
            long scoreCostNanos,
            double ruleWorkerCores,
            long reuseCacheBytes) {
        scheduler = new VirtualScheduler(seed);
        network = new SimulatedNetwork(scheduler);
        for (Member member : topology.getState().getMembersList()) {
            if (member.getRole() != NodeRole.COORDINATOR) {
                startWorker(member, topology, scoreCostNanos, member.getRole() == NodeRole.RULE ? ruleWorkerCores : 1);
            }
        }
        coordinatorNode = network.addNode("coordinator-0");
        EventLoop loop = coordinatorNode.getLoop();
        deltaProcessor = new TimerProcessor(scheduler, coordinatorNode.getLoop());
        VersionPinner pinner = new VersionPinner() {
            @Override
            public boolean hasTokenLease() {
                return hasTokenLease;
            }

            @Override
            public Cancellable requestPin(PinListener listener) {
                return loop.schedule(pinDelayNanos, () -> {
                    pinRoundCount++;

                    if (catalogAvailable) {
                        hasTokenLease = true;
                        if (!topology.equals(pinnedTopology)) {
                            pinnedTopology = topology;
                            coordinator.onTopology(topology);
                        }
                        listener.onPinned(new Pin(
                                activeVersion,
                                ByteString.copyFromUtf8("hash-" + activeVersion),
                                matchingVersion,
                                topology));
                    }
                });
            }
        };
        coordinator = new Coordinator(
                coordinatorNode.getContext(),
                SchedulingPolicy.create(policy, tuning),
                heap,
                reuseCacheBytes,
                pinner,
                new DeltaService(
                        loop,
                        (request, timeoutNanos, _, onResponse) -> {
                            readDelta(request, timeoutNanos, onResponse);
                            return () -> 0;
                        },
                        deltaProcessor,
                        new SharedDeltas(),
                        2 * scoreCostNanos),
                null,
                createWriter(loop),
                (_, _, _, onResponse, _) -> onResponse.accept(AdminResponse.getDefaultInstance()),
                List.of(this::observeQuery),
                createDecisionRecorder());
        coordinatorNode.start(topology, coordinator);
        coordinatorNode.getLoop().setAfterEachEvent(coordinator::checkInvariants);
        client = network.addClient("client", TOKEN_HASH);
        client.start(new Component() {
            @Override
            public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
                clientMessages.add(envelope.getClient());
            }
        });
        scheduler.runFor(Duration.ofMillis(200));
    }

    /** Holds all but {@code freeBytes} of the queries' memory, as another event loop can. */
    MemoryBudget.Reservation occupyMemory(long freeBytes) {
        MemoryBudget.Reservation reservation = new MemoryBudget(heap).createReservation(Lane.SCREEN, "other loop");
        reservation.reserve(MAX_HEAP_BYTES / 2 - freeBytes);
        return reservation;
    }

    private void observeQuery(EndedQuery query) {
        if (observerThrows) {
            throw new IllegalStateException("injected failure");
        }
        endedQueries.add(query);
    }

    private DecisionRecorder createDecisionRecorder() {
        return new DecisionRecorder() {
            @Override
            public boolean tryRecordNow(Decisions decisions) {
                return backgroundWrite == null && loggedDecisions.add(decisions);
            }

            @Override
            public Cancellable recordInBackground(
                    Decisions decisions, Runnable onRecorded, Consumer<Failure> onFailure) {
                CompletableFuture<Void> write = backgroundWrite.thenAcceptAsync(
                        failure -> {
                            if (failure == null) {
                                loggedDecisions.add(decisions);
                                onRecorded.run();
                            } else {
                                onFailure.accept(failure);
                            }
                        },
                        coordinatorNode.getLoop()::execute);
                return () -> write.cancel(false);
            }

            @Override
            public boolean isOverloaded() {
                return backgroundWrite != null;
            }
        };
    }

    private static Rule createRule(long version) {
        return new Rule(
                "heavy-" + version,
                Action.BLOCK,
                "",
                Conditions.builder().minWeightG(version * 1_000).build());
    }

    private void readDelta(CatalogRequest request, long timeoutNanos, Consumer<CatalogResponse> onResponse) {
        deltaReadCount++;
        GetDelta range = request.getGetDelta();
        VersionDelta.Builder delta = VersionDelta.newBuilder()
                .setFromVersion(range.getFromVersion())
                .setFromContentHash(ByteString.copyFromUtf8(deltaOriginHashPrefix + range.getFromVersion()))
                .setToVersion(range.getToVersion())
                .setContentHash(ByteString.copyFromUtf8(deltaHashPrefix + range.getToVersion()))
                .addAllForms(furtherForms)
                .setRuleCount(ruleCount);
        // Any proposal stands for the rules of the next version.
        long lastVersion = range.getToVersion() + (request.getPayload().isEmpty() ? 0 : 1);
        for (long version = range.getFromVersion(); version <= lastVersion; version++) {
            for (Rule rule : workers.get("rule-0").listRules(version)) {
                if (constantRules.contains(rule)) {
                    continue;
                }
                delta.addForms(RuleForm.newBuilder()
                        .setRule(RuleCodec.encode(rule).toByteString())
                        .setFirstVersion(version)
                        .setLastVersion(version));
            }
        }
        coordinatorNode
                .getLoop()
                .schedule(
                        Math.min(timeoutNanos, deltaDelayNanos),
                        () -> onResponse.accept(CatalogResponse.newBuilder()
                                .setPayload(delta.build().toByteString())
                                .build()));
    }

    /** Returns a cluster whose coordinator has learned the cost of rows. */
    static TestCluster createWarm(String policy, Map<String, String> tuning) {
        TestCluster cluster = new TestCluster(1, policy, tuning);
        cluster.await(cluster.screen(createScans(200), 5_000));
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        cluster.writtenScans.clear();
        cluster.loggedDecisions.clear();
        return cluster;
    }

    private static Topology createTopology() {
        ClusterState.Builder state = ClusterState.newBuilder()
                .setClusterVersion(ProtocolVersions.RELEASE.maxVersion())
                .addScorerNames("risk")
                .setRetentionMillis(3_600_000)
                .addTokens(TokenGrant.newBuilder()
                        .setName("test")
                        .setTokenHash(TOKEN_HASH)
                        .addRoles(TokenRole.CONTROLLER))
                .addGroups(ReplicaGroup.newBuilder()
                        .addAllReplicas(INTAKE_IDS)
                        .addAllStations(INTAKE_IDS)
                        .setWriteQuorum(3)
                        .setReadQuorum(2));
        for (String id : Stream.of(INTAKE_IDS, JOIN_IDS, List.of("coordinator-0"))
                .flatMap(List::stream)
                .toList()) {
            NodeRole role = NodeRole.valueOf(id.substring(0, id.indexOf('-')).toUpperCase(Locale.ROOT));
            state.addMembers(Member.newBuilder().setId(id).setRole(role).setRack(state.getMembersCount() % 4));
        }
        return new Topology(state.build());
    }

    private void startWorker(Member member, Topology topology, long scoreCostNanos, double cores) {
        TestWorker worker = new TestWorker();
        worker.cores = cores;
        workers.put(member.getId(), worker);
        worker.node = network.addNode(member.getId());
        worker.processor = new TimerProcessor(scheduler, worker.node.getLoop());
        Processor processor = new ThrottledProcessor(worker.processor, worker.node.getLoop(), () -> worker.cores);
        boolean intake = member.getRole() == NodeRole.INTAKE;
        Scorer standIn = new StandInScorer("risk", scoreCostNanos, processor);
        Scorer scorer = scan -> {
            beforeScoring.accept(scan, worker.processor);
            return standIn.score(scan);
        };
        worker.scorerByDigest.put(0L, scorer);
        WorkerSettings settings = new WorkerSettings(
                digest -> worker.scorerByDigest.containsKey(digest)
                        ? Stream.concat(
                                        Stream.of(new LoadedScorer(
                                                "risk",
                                                scorerLimits,
                                                new ThreadBatchRunner(
                                                        processor,
                                                        scorerAdapter.apply(
                                                                scan -> worker.scorerByDigest
                                                                        .get(digest)
                                                                        .score(scan),
                                                                processor),
                                                        scorerLimits),
                                                worker.sandbox)),
                                        furtherScorers.apply(processor).stream())
                                .toList()
                        : null,
                2 * scoreCostNanos,
                cores);
        worker.component = new Worker(
                worker.node.getContext(),
                settings,
                processor,
                intake
                        ? new FilteredScanSource(
                                worker,
                                new SimulatedBackgroundExecutor(worker.node.getLoop(), () -> 0),
                                new SimulatedBackgroundExecutor(worker.node.getLoop(), () -> 0),
                                worker.node.getLoop().random())
                        : null,
                intake ? null : worker);
        EventLoop loop = worker.node.getLoop();
        worker.component.setSliceReader(
                new SliceReader(loop, worker, new SimulatedBackgroundExecutor(loop, () -> 0), cores, () -> 0));
        worker.node.start(topology, worker.component);
    }

    private ScanWriter createWriter(EventLoop loop) {
        return new ScanWriter() {
            @Override
            public void write(List<EncodedScan> scans, long timeoutNanos, Consumer<Failure> onOutcome) {
                unflushedWriteCount++;
                writeCount++;
                writtenScans.addAll(scans);
                if (confirmsWrites) {
                    loop.schedule(1_000_000, () -> onOutcome.accept(null));
                } else {
                    unconfirmedWrites.add(failure -> loop.execute(() -> onOutcome.accept(failure)));
                }
            }

            @Override
            public int flush(long intervalNanos) {
                unflushedWriteCount = 0;
                return 4;
            }
        };
    }

    /** Returns scans whose weights are 0, 1, 2, 3, 0, ... kg. */
    static List<EncodedScan> createScans(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> EncodedScan.of(Scan.builder("intake-0", "" + index, NOW, "parcel-" + index)
                        .weightG(index % 4 * 1_000L)
                        .build()))
                .toList();
    }

    /** Removes a member from the topology, and tells the coordinator without waiting for its next pin. */
    void removeMember(String nodeId) {
        ClusterState.Builder state = topology.getState().toBuilder().setEpoch(topology.getEpoch() + 1);
        state.removeMembers(state.getMembersList().indexOf(topology.findMember(nodeId)));
        topology = new Topology(state.build());
        pinnedTopology = topology;
        coordinatorNode.getLoop().execute(() -> coordinator.onTopology(topology));
    }

    void storeEverywhere(List<EncodedScan> scans) {
        INTAKE_IDS.forEach(id -> workers.get(id).storedScans.addAll(scans));
    }

    long screen(List<EncodedScan> scans, long deadlineMs) {
        return submit(
                Request.newBuilder()
                        .setScreen(ScreenQuery.newBuilder()
                                .setExplain(true)
                                .addAllScans(
                                        scans.stream().map(EncodedScan::payload).toList())),
                deadlineMs);
    }

    long sweep(long deadlineMs) {
        return submit(Request.newBuilder().setSweep(createSweep()), deadlineMs);
    }

    static SweepQuery.Builder createSweep() {
        return SweepQuery.newBuilder()
                .setFrom(ScanCodec.encodeTime(NOW))
                .setTo(ScanCodec.encodeTime(NOW.plusSeconds(1)))
                .setAllStations(true)
                .setIncludeAll(true)
                .setExplain(true);
    }

    long submit(Request.Builder request, long deadlineMs) {
        send(ClientMessage.newBuilder().setRequest(request.setId(nextRequestId).setTimeoutMicros(deadlineMs * 1_000)));
        return nextRequestId++;
    }

    void send(ClientMessage.Builder message) {
        client.getLoop()
                .execute(() -> client.getPeer("coordinator-0")
                        .send(Envelope.newBuilder().setClient(message).build()));
    }

    /** Runs until the response arrives, and returns it with the rows of its pages. */
    Response await(long requestId) {
        scheduler.runUntil(() -> findResponse(requestId).isPresent(), Duration.ofSeconds(70));
        Response response = findResponse(requestId).orElseThrow();
        if (!response.hasResult()) {
            return response;
        }
        ResultSummary.Builder result = response.getResult().toBuilder().clearRows();
        clientMessages.stream()
                .map(ClientMessage::getResultPage)
                .filter(page -> page.getRequestId() == requestId)
                .forEach(page -> result.addAllRows(page.getRowsList()));
        return response.toBuilder()
                .setResult(result.addAllRows(response.getResult().getRowsList()))
                .build();
    }

    /** Returns the rule versions in the progress reports of a request. */
    List<Long> getReportedVersions(long requestId) {
        return clientMessages.stream()
                .filter(message -> message.getProgress().getRequestId() == requestId)
                .map(message -> message.getProgress().getRuleVersion())
                .toList();
    }

    Optional<Response> findResponse(long requestId) {
        return clientMessages.stream()
                .map(ClientMessage::getResponse)
                .filter(response -> response.getRequestId() == requestId)
                .findFirst();
    }

    /** Runs until a task that matches is sent, and returns its worker. */
    TestWorker runUntilTask(Predicate<Task> predicate) {
        return runUntilMessage(message -> message.hasTask() && predicate.test(message.getTask()));
    }

    /** Runs until a message that matches is sent, and returns the worker that sends or receives it. */
    TestWorker runUntilMessage(Predicate<ExecutionMessage> predicate) {
        List<TestWorker> matches = new ArrayList<>();
        Cancellable observer = network.observe((sender, receiver, envelope) -> {
            if (envelope.hasExecution() && predicate.test(envelope.getExecution())) {
                matches.add(workers.getOrDefault(receiver, workers.get(sender)));
            }
        });
        scheduler.runUntil(() -> !matches.isEmpty(), Duration.ofSeconds(1));
        observer.cancel();
        return matches.getFirst();
    }

    long getBurnedNanos() {
        return workers.values().stream()
                .mapToLong(worker -> worker.processor.getCpuTimeNanos())
                .sum();
    }

    /** Asserts that the response lists exactly {@code scans}, each with its score and its verdict under {@code version}. */
    static ResultSummary assertExactResult(Response response, List<EncodedScan> scans, long version) {
        assertThat(response.getFailure().getMessage()).isEmpty();
        ResultSummary result = response.getResult();
        assertThat(result.getRuleVersion()).isEqualTo(version);
        assertThat(result.getRowCount()).isEqualTo(scans.size());
        Scorer scorer = new StandInScorer("risk", 0, null);
        List<RowVerdict> expectedRows = scans.stream()
                .map(scan -> {
                    boolean blocked = ScanCodec.decode(scan.payload()).weightG() >= version * 1_000;
                    return RowVerdict.newBuilder()
                            .setKeyHigh(scan.key().high())
                            .setKeyLow(scan.key().low())
                            .setStation(scan.station())
                            .setId(ScanCodec.decode(scan.payload()).id())
                            .setParcel(ScanCodec.decode(scan.payload()).parcel())
                            .setBlocked(blocked)
                            .addAllRuleIds(blocked ? List.of("heavy-" + version) : List.of())
                            .addScores(scorer.score(ScanCodec.decode(scan.payload())))
                            .build();
                })
                .toList();
        assertThat(result.getRowsCount()).isEqualTo(expectedRows.size());
        assertThat(new HashSet<>(decodeRows(result)).equals(new HashSet<>(expectedRows)))
                .as("the rows are the expected ones")
                .isTrue();
        assertThat(result.getBlockCount())
                .isEqualTo(expectedRows.stream().filter(RowVerdict::getBlocked).count());
        return result;
    }

    static List<RowVerdict> decodeRows(ResultSummary result) {
        return result.getRowsList().stream().map(RowVerdictCodec::decode).toList();
    }

    static List<String> getTriggers(ResultSummary result) {
        return result.getTrace().getRevisionsList().stream()
                .map(QueryTrace.Revision::getTrigger)
                .toList();
    }
}
