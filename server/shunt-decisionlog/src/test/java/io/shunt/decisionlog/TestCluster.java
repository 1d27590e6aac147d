package io.shunt.decisionlog;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Decision;
import io.shunt.api.DecisionFeedRequest;
import io.shunt.api.DecisionHistory;
import io.shunt.api.DecisionPage;
import io.shunt.api.ParcelHistory;
import io.shunt.api.RuleMatcher;
import io.shunt.api.RuleStatistics;
import io.shunt.api.Scan;
import io.shunt.coordinator.AdminHandler;
import io.shunt.decisionlog.history.HistoryService;
import io.shunt.decisionlog.spool.MemorySpool;
import io.shunt.decisionlog.spool.Spool;
import io.shunt.decisionlog.spool.SpoolDirectory;
import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.Pin;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.Topology;
import io.shunt.protocol.TopologyPinner;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.AdminResponse;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.DecisionReports;
import io.shunt.protocol.wire.DecisionsRequest;
import io.shunt.protocol.wire.GroupConfiguration;
import io.shunt.protocol.wire.GroupCopyProgress;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReconfigureGroup;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.query.execution.result.Decisions;
import io.shunt.query.plan.Snapshot;
import io.shunt.storage.ProgressWitness;
import io.shunt.storage.ScanReplica;
import io.shunt.storage.disk.Disk;
import io.shunt.storage.disk.MemoryDisk;
import io.shunt.storage.store.FileThresholds;
import io.shunt.storage.write.QuorumWriter;
import io.shunt.testkit.SimulatedBackgroundExecutor;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.VirtualScheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Replica groups of four intake nodes and the decision log of one coordinator, on a virtual clock. Group G has the station "intake-4G". */
final class TestCluster {
    static final Duration RETENTION = Duration.ofMinutes(10);
    static final String COORDINATOR_ID = "coordinator-0";
    static final List<String> WITNESS_IDS = List.of("catalog-0", "catalog-1", "catalog-2");
    static final Snapshot SNAPSHOT =
            new Snapshot(8, ByteString.EMPTY, 77, 0xab, List.of("risk", "costly"), ScorerSet.NONE);

    /** Opens the spool of a coordinator's process. */
    interface SpoolFactory {
        Spool openSpool(EventLoop loop, BackgroundExecutor executor) throws IOException;
    }

    /** A further event loop of the coordinator's process. */
    record OtherLoop(SimulatedNode node, DecisionLog log) {}

    private record Intake(SimulatedNode node, MemoryDisk disk, ScanReplica replica) {}

    final VirtualScheduler scheduler = new VirtualScheduler(1);
    final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    MemorySpool.Files spoolFiles = new MemorySpool.Files();
    SpoolFactory spoolFactory = (_, executor) -> new MemorySpool(spoolFiles, executor, true);
    SimulatedNode coordinator;
    QuorumWriter writer;
    DecisionLog log;
    Topology topology;
    /** What the coordinator's first pin returns. */
    long ruleVersion;
    /** The error of the wall clock of the coordinators that start from now on. */
    long clockOffsetMillis;

    /** How long each step of the intake nodes' read threads takes. */
    long readStepNanos = 1_000_000;

    long readStepCount;

    long spoolStepNanos = 1_000_000;

    private final Map<Integer, Intake> intakeByIndex = new TreeMap<>();
    private final Map<String, SimulatedNode> witnessById = new TreeMap<>();
    private List<Component> components = List.of();
    private HistoryService history;
    private long queryCount;

    TestCluster(int groupCount) {
        ClusterState.Builder state = ClusterState.newBuilder().setEpoch(1).setRetentionMillis(RETENTION.toMillis());
        // The last two nodes are in no group.
        IntStream.range(0, 4 * groupCount + 2)
                .forEach(index -> state.addMembersBuilder()
                        .setId(getId(index))
                        .setAddress(getId(index))
                        .setRole(NodeRole.INTAKE));
        state.addMembersBuilder()
                .setId(COORDINATOR_ID)
                .setAddress(COORDINATOR_ID)
                .setRole(NodeRole.COORDINATOR);
        WITNESS_IDS.forEach(
                id -> state.addMembersBuilder().setId(id).setAddress(id).setRole(NodeRole.CATALOG));
        for (int groupId = 0; groupId < groupCount; groupId++) {
            state.addGroupsBuilder()
                    .setId(groupId)
                    .addAllReplicas(listIds(
                            IntStream.range(4 * groupId, 4 * groupId + 4).toArray()))
                    .addStations(getId(4 * groupId))
                    .setWriteQuorum(3)
                    .setReadQuorum(2);
        }
        topology = new Topology(state.build());
        WITNESS_IDS.forEach(this::startEmptyWitness);
        IntStream.range(0, 4 * groupCount + 2).forEach(index -> startIntake(index, new MemoryDisk()));
        waitUntilReady();
    }

    static String getId(int index) {
        return "intake-" + index;
    }

    static List<String> listIds(int... indexes) {
        return IntStream.of(indexes).mapToObj(TestCluster::getId).toList();
    }

    static List<String> listParcels(List<Decision> decisions) {
        return decisions.stream().map(decision -> decision.scan().parcel()).toList();
    }

    /** Ends any running process as in a crash. */
    TestCluster startCoordinator() {
        return startCoordinator(/* hasPinned= */ true);
    }

    /** Without {@code hasPinned}, the history service gets its first topology with its first pin. */
    TestCluster startCoordinator(boolean hasPinned) {
        if (coordinator != null) {
            coordinator.crash();
        }
        coordinator = network.addNode(COORDINATOR_ID);
        coordinator.getLoop().stepWallClock(clockOffsetMillis);
        NodeContext context = coordinator.getContext();
        TopologyPinner pinner = onPinned -> context.loop().execute(onPinned);
        writer = new QuorumWriter(context, pinner);
        var clock = new FeedClock(context.loop());
        try {
            Spool spool = spoolFactory.openSpool(
                    context.loop(), new SimulatedBackgroundExecutor(coordinator.getLoop(), () -> spoolStepNanos));
            log = new DecisionLog(
                    context, spool, writer, clock, onPin -> pinner.pinTopology(() -> onPin.accept(createPin())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        var local = new LocalDecisions(COORDINATOR_ID, log, null);
        AdminHandler admin = (request, _, _, onResponse, _) -> onResponse.accept(AdminResponse.newBuilder()
                .setDecisions(DecisionReports.newBuilder().addReports(local.pollSearch(request.getDecisions())))
                .build());
        history = new HistoryService(
                context,
                admin,
                new SimulatedBackgroundExecutor(coordinator.getLoop(), () -> 1_000_000),
                writer,
                clock,
                onPinned -> pinner.pinTopology(() -> {
                    history.onTopology(topology);
                    onPinned.run();
                }));
        components = List.of(writer, log, history);
        List.of(writer, log).forEach(component -> component.onTopology(topology));
        coordinator.start(
                hasPinned
                        ? topology
                        : new Topology(
                                topology.getState().toBuilder().clearEpoch().build()),
                writer,
                clock,
                log,
                history);
        runFor(Duration.ofMillis(10));
        ruleVersion = SNAPSHOT.ruleVersion();
        return this;
    }

    private Pin createPin() {
        return new Pin(ruleVersion, ByteString.EMPTY, 1, topology);
    }

    void crashWitness(String id) {
        Optional.ofNullable(witnessById.remove(id)).ifPresent(SimulatedNode::crash);
    }

    void startEmptyWitness(String id) {
        startWitness(id, new MemoryDisk());
    }

    void startWitness(String id, Disk disk) {
        crashWitness(id);
        SimulatedNode node = network.addNode(id);
        witnessById.put(id, node);
        node.start(
                topology,
                new ProgressWitness(
                        node.getLoop(), disk, new SimulatedBackgroundExecutor(node.getLoop(), () -> 1_000_000)));
    }

    /** Makes another node serve the reads. */
    void startOtherReader() {
        SimulatedNode node = network.addNode("reader");
        var otherWriter = new QuorumWriter(node.getContext(), node.getLoop()::execute);
        var clock = new FeedClock(node.getLoop());
        history = new HistoryService(
                node.getContext(),
                (_, _, _, _, _) -> {},
                new SimulatedBackgroundExecutor(node.getLoop(), () -> 1_000_000),
                otherWriter,
                clock,
                node.getLoop()::execute);
        node.start(topology, otherWriter, clock, history);
        runFor(Duration.ofMillis(10));
    }

    OtherLoop startOtherLoop(SpoolDirectory directory) {
        SimulatedNode node = network.addNode(LoopIds.formatLoopId(COORDINATOR_ID, 1));
        var otherWriter = new QuorumWriter(node.getContext(), node.getLoop()::execute);
        var clock = new FeedClock(node.getLoop());
        Spool spool =
                directory.openSpool(node.getLoop(), new SimulatedBackgroundExecutor(node.getLoop(), () -> 1_000_000));
        var otherLog =
                new DecisionLog(node.getContext(), spool, otherWriter, clock, onPin -> onPin.accept(createPin()));
        node.start(topology, otherWriter, clock, otherLog);
        runFor(Duration.ofMillis(10));
        return new OtherLoop(node, otherLog);
    }

    void stopCoordinator() {
        stopLoop(coordinator, log);
    }

    void stopLoop(SimulatedNode node, DecisionLog loopLog) {
        var isClosed = new CompletableFuture<Boolean>();
        loopLog.drain(() -> loopLog.close(() -> isClosed.complete(true)));
        await(isClosed);
        node.crash();
    }

    void startIntake(int index, MemoryDisk disk) {
        startIntake(index, disk, 0);
    }

    void startIntake(int index, MemoryDisk disk, long offsetMillis) {
        SimulatedNode node = network.addNode(getId(index));
        node.getLoop().stepWallClock(offsetMillis);
        var replica = new ScanReplica(
                node.getContext(),
                onPinned -> node.getLoop().execute(onPinned),
                disk,
                FileThresholds.DEFAULT,
                new SimulatedBackgroundExecutor(node.getLoop(), () -> 1_000_000),
                new SimulatedBackgroundExecutor(node.getLoop(), () -> {
                    readStepCount++;
                    return readStepNanos;
                }),
                new SimulatedBackgroundExecutor(node.getLoop(), () -> 1_000_000));
        intakeByIndex.put(index, new Intake(node, disk, replica));
        node.start(
                topology,
                replica,
                new ProgressWitness(
                        node.getLoop(),
                        new MemoryDisk(),
                        new SimulatedBackgroundExecutor(node.getLoop(), () -> 1_000_000)));
    }

    void stepIntakeClock(int index, long millis) {
        intakeByIndex.get(index).node().getLoop().stepWallClock(millis);
    }

    void stepWitnessClock(String id, long millis) {
        witnessById.get(id).getLoop().stepWallClock(millis);
    }

    MemoryDisk getDisk(int index) {
        return intakeByIndex.get(index).disk();
    }

    void crashIntakes(int... indexes) {
        IntStream.of(indexes).forEach(index -> intakeByIndex.get(index).node().crash());
    }

    void restartIntakes(int... indexes) {
        crashIntakes(indexes);
        IntStream.of(indexes).forEach(index -> startIntake(index, getDisk(index)));
        waitUntilReady();
    }

    /** Changes the members of group 0, and waits for the copies. */
    void changeMembers(int... indexes) {
        ClusterState.Builder state = topology.getState().toBuilder().setEpoch(topology.getEpoch() + 1);
        GroupChanges.startChange(
                state,
                ReconfigureGroup.newBuilder()
                        .setBaseGroupEpoch(state.getGroups(0).getEpoch())
                        .setConfiguration(GroupConfiguration.newBuilder()
                                .addAllReplicas(listIds(indexes))
                                .setWriteQuorum(3)
                                .setReadQuorum(2))
                        .build());
        publishTopology(state);
        waitUntil(() -> IntStream.of(indexes)
                .allMatch(index -> intakeByIndex.get(index).replica().listCopies().stream()
                        .anyMatch(GroupCopyProgress::getIsComplete)));
        publishTopology(
                state.setEpoch(state.getEpoch() + 1).setGroups(0, GroupChanges.completeChange(state.getGroups(0))));
        runFor(Duration.ofMillis(100));
    }

    void finalizeUpgrade() {
        publishTopology(topology.getState().toBuilder()
                .setEpoch(topology.getEpoch() + 1)
                .setClusterVersion(ProtocolVersions.RELEASE.maxVersion()));
    }

    void publishTopology(ClusterState.Builder state) {
        topology = new Topology(state.build());
        components.forEach(component -> component.onTopology(topology));
        intakeByIndex.values().stream()
                .filter(intake -> !intake.node().getLoop().isStopped())
                .forEach(intake -> intake.replica().onTopology(topology));
    }

    Instant getTime() {
        return Instant.ofEpochMilli(VirtualScheduler.START_EPOCH_MILLIS).plusNanos(scheduler.nanoTime());
    }

    Scan createScan(int groupId, String parcel) {
        return Scan.builder(getId(4 * groupId), "1", getTime(), parcel).build();
    }

    Decisions createDecisions(Decisions.QueryType type, List<Scan> scans, RuleMatcher.Match match) {
        List<Decisions.Decision> items = scans.stream()
                .map(scan -> new Decisions.Decision(ScanCodec.encode(scan), Arrays.asList(412, null), match))
                .toList();
        return new Decisions(++queryCount, type, SNAPSHOT, scans.size(), 300L * scans.size(), items);
    }

    /** Records the verdicts as a coordinator does, and returns whether they may be sent. */
    boolean tryRecord(Decisions decisions) {
        var outcome = new CompletableFuture<Boolean>();
        if (log.tryRecordNow(decisions)) {
            return true;
        }
        log.recordInBackground(decisions, () -> outcome.complete(true), _ -> outcome.complete(false));
        return await(outcome);
    }

    void recordScreen(String parcel) {
        recordScreen(0, parcel);
    }

    void recordScreen(int groupId, String parcel) {
        assertThat(tryRecord(createDecisions(
                        Decisions.QueryType.SCREEN, List.of(createScan(groupId, parcel)), RuleMatcher.Match.CLEAR)))
                .isTrue();
    }

    void storeScan(Scan scan) {
        var outcome = new CompletableFuture<Boolean>();
        writer.write(List.of(EncodedScan.of(scan)), SECONDS.toNanos(5), failure -> outcome.complete(failure == null));
        writer.flushEarly();
        assertThat(await(outcome)).isTrue();
    }

    ParcelHistory findParcel(String parcel) {
        return findParcel(parcel, null);
    }

    ParcelHistory findParcel(String parcel, Instant from) {
        DecisionsRequest.Builder request =
                DecisionsRequest.newBuilder().setParcel(parcel).setIsParcelLookup(true);
        if (from != null) {
            request.setFrom(ScanCodec.encodeTime(from));
        }
        return DecisionCodec.decodeParcel(
                call(AdminRequest.newBuilder().setDecisions(request))
                        .getDecisions()
                        .getReportsList(),
                from);
    }

    RuleStatistics getStatistics(Instant from, Instant to) {
        return DecisionCodec.decodeStatistics(
                call(AdminRequest.newBuilder().setStatistics(DecisionCodec.encodeStatisticsQuery(from, to)))
                        .getStatistics());
    }

    DecisionPage readPage(DecisionFeedRequest request) {
        return DecisionCodec.decodePage(
                call(AdminRequest.newBuilder().setFeed(DecisionCodec.encodeFeedRequest(request)))
                        .getFeed());
    }

    /** Returns the pages from {@code cursor} as one, up to a time at which every record so far has its final feed time. */
    DecisionPage readFeed(String cursor) {
        return readFeed(
                DecisionFeedRequest.fromStart().withCursor(cursor), getTime().plusSeconds(10));
    }

    DecisionPage readFeed(DecisionFeedRequest request, Instant endTime) {
        List<Decision> decisions = new ArrayList<>();
        List<DecisionHistory.Gap> gaps = new ArrayList<>();
        for (DecisionFeedRequest next = request.withMaxWait(Duration.ofSeconds(1)); ; ) {
            DecisionPage page = readPage(next);
            decisions.addAll(page.decisions());
            gaps.addAll(page.gaps());
            if (page.isCaughtUp() && getTime().isAfter(endTime)) {
                return new DecisionPage(decisions, gaps, page.cursor(), page.position(), true);
            }
            assertThat(getTime())
                    .as("the time while the feed is at %s", page.position())
                    .isBefore(endTime.plusSeconds(60));
            next = next.withCursor(page.cursor());
        }
    }

    double getMetric(String name) {
        return coordinator.getContext().metrics().takeSnapshot().get(name);
    }

    void runFor(Duration duration) {
        scheduler.runFor(duration);
    }

    void waitUntilReady() {
        waitUntil(() -> intakeByIndex.values().stream()
                .allMatch(intake ->
                        intake.node().getLoop().isStopped() || intake.replica().getUnreadyReason() == null));
    }

    private void waitUntil(BooleanSupplier condition) {
        scheduler.runUntil(condition, Duration.ofSeconds(60));
    }

    private AdminResponse call(AdminRequest.Builder request) {
        return await(startCall(request));
    }

    CompletableFuture<AdminResponse> startCall(AdminRequest.Builder request) {
        var response = new CompletableFuture<AdminResponse>();
        history.handle(
                request.build(),
                TokenGrant.getDefaultInstance(),
                SECONDS.toNanos(10),
                response::complete,
                failure -> response.completeExceptionally(Failures.toException(failure)));
        return response;
    }

    <T> T await(CompletableFuture<T> future) {
        waitUntil(future::isDone);
        return future.join();
    }
}
