package io.shunt.coordinator.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.LoopGroup;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.AdminResponse;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.DecisionReport;
import io.shunt.protocol.wire.DecisionsRequest;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.Metric;
import io.shunt.protocol.wire.MetricsRequest;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.NodeStatus;
import io.shunt.protocol.wire.NodeStatus.Health;
import io.shunt.protocol.wire.QueryInterval;
import io.shunt.protocol.wire.QueryRecord;
import io.shunt.protocol.wire.QueryTrace;
import io.shunt.protocol.wire.StatusRequest;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.protocol.wire.TracesRequest;
import io.shunt.query.execution.EndedQuery;
import io.shunt.testkit.SimulatedBackgroundExecutor;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.VirtualScheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CoordinatorAdminTest {
    private static final TokenGrant OPERATOR =
            TokenGrant.newBuilder().setName("op").addRoles(TokenRole.OPERATOR).build();
    private static final AdminRequest STATUS = AdminRequest.newBuilder()
            .setStatus(StatusRequest.getDefaultInstance())
            .build();
    private static final AdminRequest TRACES = AdminRequest.newBuilder()
            .setTraces(TracesRequest.getDefaultInstance())
            .build();
    private static final AdminRequest OWN_METRICS = AdminRequest.newBuilder()
            .setMetrics(MetricsRequest.getDefaultInstance())
            .build();

    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    private final Map<String, SimulatedNode> nodeById = new HashMap<>();
    private final Map<String, String> unreadyReasonById = new HashMap<>();
    private final Map<String, LoopGroup<CoordinatorAdmin>> loopAdminsById = new HashMap<>();
    private final List<CoordinatorAdmin> admins = new ArrayList<>();

    @Test
    void reportsHealthLeaderVersionAndRepairOfEachNode() {
        startCluster(4);
        setGauge("catalog-0", "catalog_leader", 1);
        setGauge("catalog-0", "rule_version", 8);
        setGauge("rule-0", "rule_version", 7);
        setGauge("rule-1", "worker_backlog_seconds", 0.2);
        unreadyReasonById.put("rule-2", "fetching rules");
        nodeById.get("rule-3").getLoop().pause();

        FleetStatus status = call(STATUS).getStatus();

        assertThat(status.getCatalogLeader()).isEqualTo("catalog-0");
        assertThat(status.getRuleVersion()).isEqualTo(8);
        assertThat(status.getNodesList())
                .extracting(
                        NodeStatus::getId,
                        NodeStatus::getHealth,
                        NodeStatus::getRuleVersion,
                        NodeStatus::getUnreadyReason)
                .containsExactly(
                        tuple("coordinator-0", Health.READY, 0L, ""),
                        tuple("coordinator-1", Health.READY, 0L, ""),
                        tuple("catalog-0", Health.READY, 8L, ""),
                        tuple("rule-0", Health.READY, 7L, ""),
                        tuple("rule-1", Health.SLOW, 0L, ""),
                        tuple("rule-2", Health.UNREADY, 0L, "fetching rules"),
                        tuple("rule-3", Health.UNREACHABLE, 0L, ""));
    }

    @Test
    void reportsTheEventLoopsOfACoordinatorAsOneNode() {
        startCluster(1);
        SimulatedNode secondLoop = network.addNode("coordinator-1/1");
        var secondAdmin = new CoordinatorAdmin(
                secondLoop.getContext(),
                () -> "connecting",
                new SimulatedBackgroundExecutor(secondLoop.getLoop(), () -> 0),
                loopAdminsById.get("coordinator-1"));
        admins.getLast().onQueryEnded(new TestQuery(1, 1, 0, ErrorCode.DEADLINE_EXCEEDED));
        secondAdmin.onQueryEnded(new TestQuery(2, 1, 0, ErrorCode.DEADLINE_EXCEEDED));
        setGauge("coordinator-1", "running_queries", 2);
        secondLoop.getContext().metrics().registerGauge("running_queries", () -> 3);
        scheduler.runFor(Duration.ofSeconds(2));

        FleetStatus status = call(STATUS).getStatus();
        AdminResponse metrics = call(AdminRequest.newBuilder()
                .setMetrics(MetricsRequest.newBuilder().setAllNodes(true))
                .build());

        assertThat(status.getNodesCount()).isEqualTo(4);
        assertThat(status.getNodes(1).getUnreadyReason()).isEqualTo("connecting");
        assertThat(status.getIntervalsList().stream()
                        .mapToLong(QueryInterval::getMissedCount)
                        .sum())
                .isEqualTo(2);
        assertThat(call(TRACES).getTraces().getQueriesList())
                .extracting(QueryRecord::getCoordinator)
                .containsExactlyInAnyOrder("coordinator-1", "coordinator-1/1");
        assertThat(metrics.getMetrics().getNodes(1).getValuesList())
                .extracting(Metric::getName, Metric::getValue)
                .containsOnlyOnce(tuple("running_queries", 5.0), tuple("ready", 0.0));
    }

    @Test
    void derivesCpuUseFromConsecutiveCollections() {
        startCluster(1);
        SimulatedNode worker = nodeById.get("rule-0");
        worker.getContext()
                .metrics()
                .registerGauge(
                        "process_cpu_seconds_total",
                        () -> 100 + worker.getLoop().nanoTime() / 4e9);
        call(STATUS);
        scheduler.runFor(Duration.ofSeconds(2));

        assertThat(call(STATUS).getStatus().getNodes(3).getCpuCores()).isCloseTo(0.25, within(0.01));
    }

    @Test
    void probesEachOf800NodesOnceForConcurrentRequestsDespiteDuplicatedMessages() {
        startCluster(797);
        network.setDuplicationProbability(0.2);
        AtomicInteger probeCount = new AtomicInteger();
        nodeById.get("coordinator-0").getContext().metrics().registerGauge("probe_count", probeCount::incrementAndGet);

        List<CompletableFuture<AdminResponse>> responses = Stream.generate(
                        () -> submit(STATUS, OPERATOR, Duration.ofSeconds(5)))
                .limit(20)
                .toList();
        scheduler.runFor(Duration.ofMillis(400));

        assertThat(responses).allMatch(CompletableFuture::isDone);
        assertThat(call(STATUS).getStatus().getNodesList())
                .hasSize(800)
                .allMatch(node -> node.getHealth() == Health.READY);
        assertThat(probeCount).hasValue(1);
    }

    @Test
    void timesOutOneRequestWithoutFailingAnother() {
        startCluster(1);
        nodeById.get("rule-0").getLoop().pause();

        CompletableFuture<AdminResponse> shortRequest = submit(STATUS, OPERATOR, Duration.ofMillis(100));

        assertThat(call(STATUS).getStatus().getNodesCount()).isEqualTo(4);
        assertThat(((ShuntException) shortRequest.exceptionNow()).getCode()).isEqualTo(ErrorCode.DEADLINE_EXCEEDED);
    }

    @Test
    void givesMonitorStatusTracesAndMetrics() {
        startCluster(0);
        TokenGrant monitor = TokenGrant.newBuilder().addRoles(TokenRole.MONITOR).build();

        var responses = Stream.of(STATUS, TRACES, OWN_METRICS)
                .map(request -> submit(request, monitor, Duration.ofSeconds(5)))
                .toList();
        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(responses).allSatisfy(response -> assertThat(response).isCompleted());
    }

    @Test
    void givesOtherRolesMetricsOnly() {
        startCluster(0);
        TokenGrant controller = TokenGrant.newBuilder()
                .setName("belt")
                .addRoles(TokenRole.CONTROLLER)
                .build();

        List<CompletableFuture<AdminResponse>> responses = Stream.of(STATUS, TRACES, OWN_METRICS)
                .map(request -> submit(request, controller, Duration.ofSeconds(5)))
                .toList();
        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(responses.subList(0, 2))
                .allSatisfy(response -> assertThat(((ShuntException) response.exceptionNow()).getCode())
                        .isEqualTo(ErrorCode.PERMISSION_DENIED));
        assertThat(responses.get(2).resultNow().getMetrics().getNodesCount()).isEqualTo(1);
    }

    @Test
    void countsRefusalsAndTimeoutsAsMissesButNotCallersErrors() {
        startCluster(0);
        admins.get(0).onQueryEnded(new TestQuery(1, 2_000_000, 0, null));
        admins.get(0).onQueryEnded(new TestQuery(2, 2_000_001, 1, null));
        admins.get(0).onQueryEnded(new TestQuery(3, 0, 0, ErrorCode.INVALID_ARGUMENT));
        admins.get(0).onQueryEnded(new TestQuery(4, 0, 0, ErrorCode.OVERLOADED));
        admins.get(1).onQueryEnded(new TestQuery(5, 0, 2, ErrorCode.DEADLINE_EXCEEDED));
        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(call(OWN_METRICS).getMetrics().getNodes(0).getValuesList().stream()
                        .collect(Collectors.toMap(Metric::getName, Metric::getValue)))
                .containsEntry("queries_missed_total{type=\"screen\"}", 1.0)
                .containsEntry("queries_total{type=\"screen\",outcome=\"INVALID_ARGUMENT\"}", 1.0)
                .containsEntry("query_duration_seconds_bucket{type=\"screen\",le=\"0.002\"}", 1.0)
                .containsEntry("query_duration_seconds_bucket{type=\"screen\",le=\"+Inf\"}", 2.0);
        assertThat(call(STATUS).getStatus().getIntervalsList())
                .extracting(
                        QueryInterval::getMissedCount,
                        QueryInterval::getReplannedCount,
                        QueryInterval::getLatencyCountsList)
                .containsExactly(tuple(2L, 2L, List.of(0L, 1L, 1L)));
        assertThat(call(TRACES).getTraces().getQueriesList())
                .extracting(QueryRecord::getQueryId)
                .containsExactlyInAnyOrder(2L, 4L, 5L);
    }

    @Test
    void sumsTheReusedRowsOfFinishedParts() {
        startCluster(0);
        admins.get(0).onQueryEnded(new TestQuery(1, 0, 0, null, /* isPart= */ true));
        admins.get(1).onQueryEnded(new TestQuery(1, 0, 0, null, /* isPart= */ true));
        admins.get(1).onQueryEnded(new TestQuery(2, 0, 0, ErrorCode.OVERLOADED, /* isPart= */ true));
        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(call(STATUS).getStatus().getIntervalsList())
                .extracting(QueryInterval::getSweptRowCount, QueryInterval::getReusedRowCount)
                .containsExactly(tuple(20L, 14L));
    }

    @Test
    void keepsNoMessageThatNamesAScan() {
        startCluster(0);
        admins.get(0).onQueryEnded(new TestQuery(1, 0, 0, ErrorCode.SCORER_FAILED));
        admins.get(0).getHttpOutcomes().recordOutcome(-2, false, 0, Failures.create(ErrorCode.SCORER_FAILED, "test"));
        admins.get(0).onQueryEnded(new TestQuery(3, 0, 0, ErrorCode.OVERLOADED));

        assertThat(call(TRACES).getTraces().getQueriesList())
                .extracting(
                        QueryRecord::getQueryId,
                        record -> record.getFailure().getMessage().contains("test"))
                .containsExactlyInAnyOrder(tuple(1L, false), tuple(-2L, false), tuple(3L, true));
    }

    @Test
    void findsATraceOnAnotherCoordinator() {
        startCluster(0);
        TestQuery query = new TestQuery(7, 0, 1, null);
        admins.get(1).onQueryEnded(query);

        assertThat(findTrace(7))
                .extracting(QueryRecord::getCoordinator, QueryRecord::getTrace)
                .containsExactly(tuple("coordinator-1", query.buildTrace().toByteString()));
    }

    @Test
    void listsAForwardedQueryOnceAndPutsATraceFirst() {
        startCluster(0);
        TestQuery attempt = new TestQuery(-7, 90_000_000, 0, ErrorCode.DEADLINE_EXCEEDED);
        admins.get(1).onQueryEnded(attempt);
        admins.get(1).onQueryEnded(new TestQuery(-7, 40_000_000, 0, ErrorCode.DEADLINE_EXCEEDED));
        scheduler.runFor(Duration.ofMillis(5));
        admins.get(0)
                .getHttpOutcomes()
                .recordOutcome(-7, false, 150_000_000, Failures.create(ErrorCode.DEADLINE_EXCEEDED, ""));

        assertThat(call(TRACES).getTraces().getQueriesList())
                .extracting(QueryRecord::getQueryId, QueryRecord::getElapsedMs)
                .containsExactly(tuple(-7L, 150.0));
        assertThat(findTrace(-7))
                .extracting(
                        QueryRecord::getElapsedMs, record -> record.getTrace().isEmpty())
                .containsExactly(tuple(150.0, false), tuple(40.0, false));
    }

    @Test
    void showsAMissedPartOnlyUnderTheIdOfItsQuery() {
        startCluster(0);
        admins.get(0).onQueryEnded(new TestQuery(7, 0, 0, ErrorCode.OVERLOADED));
        admins.get(1).onQueryEnded(new TestQuery(7, 0, 0, ErrorCode.OVERLOADED, true));

        assertThat(call(TRACES).getTraces().getQueriesList())
                .extracting(QueryRecord::getCoordinator)
                .containsExactly("coordinator-0");
        assertThat(findTrace(7)).hasSize(2);
    }

    @Test
    void boundsTheRateAndNumberOfKeptTraces() {
        startCluster(0);
        for (int queryId = 0; queryId < 1_000; queryId++) {
            admins.get(0).onQueryEnded(new TestQuery(queryId, 0, 1, null));
        }
        assertThat(call(TRACES).getTraces().getQueriesCount()).isEqualTo(TraceBuffer.BURST_SIZE);

        for (int queryId = 1_000; queryId < 1_000 + TraceBuffer.MAX_RECORD_COUNT; queryId++) {
            scheduler.runFor(Duration.ofSeconds(1));
            admins.get(0).onQueryEnded(new TestQuery(queryId, 0, 1, null));
        }

        assertThat(findTrace(TraceBuffer.BURST_SIZE - 1)).isEmpty();
        assertThat(findTrace(1_000)).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"400, false", "30000, true"})
    void returnsEachCoordinatorsLastDecisionReportWhileOneIsPaused(long timeoutMillis, boolean isFinished) {
        startCluster(0);
        DecisionReport report = DecisionCodec.createEmptyReport("coordinator-0", "unread")
                .setFinished(isFinished)
                .build();
        admins.getFirst().setDecisionSource(_ -> report);
        nodeById.get("coordinator-1").getLoop().pause();
        AdminRequest request = AdminRequest.newBuilder()
                .setDecisions(DecisionsRequest.newBuilder().setParcel("P"))
                .build();

        CompletableFuture<AdminResponse> response = submit(request, OPERATOR, Duration.ofMillis(timeoutMillis));
        scheduler.runFor(Duration.ofMillis(Math.min(timeoutMillis, 4_000)));

        assertThat(response.resultNow().getDecisions().getReportsList())
                .containsExactly(
                        report,
                        DecisionCodec.createEmptyReport("coordinator-1", "the coordinator did not answer")
                                .build());
    }

    @Test
    void replacesADecisionReportThatExceedsTheResponseWithAGap() {
        startCluster(0);
        var entry = DecisionReport.Entry.newBuilder()
                .setScan(ByteString.copyFrom(new byte[1 << 20]))
                .build();
        DecisionReport report = DecisionReport.newBuilder()
                .setFinished(true)
                .addAllEntries(Collections.nCopies(38, entry))
                .build();
        admins.forEach(admin -> admin.setDecisionSource(_ -> report));

        AdminResponse response = call(AdminRequest.newBuilder()
                .setDecisions(DecisionsRequest.newBuilder().setParcel("P"))
                .build());

        assertThat(response.getDecisions().getReportsList())
                .extracting(DecisionReport::getEntriesCount, DecisionReport::getGapsCount)
                .containsExactlyInAnyOrder(tuple(38, 0), tuple(0, 1));
    }

    /** The first poll only starts a search. */
    @ParameterizedTest
    @ValueSource(longs = {20, 100, 200})
    void returnsTheDecisionReportOfAFastSearchWithinAShortDeadline(long timeoutMillis) {
        startCluster(0);
        DecisionReport finished = DecisionReport.newBuilder().setFinished(true).build();
        for (CoordinatorAdmin admin : admins) {
            var reports = new ArrayDeque<>(List.of(DecisionReport.getDefaultInstance(), finished));
            admin.setDecisionSource(_ -> reports.remove());
        }
        AdminRequest request = AdminRequest.newBuilder()
                .setDecisions(DecisionsRequest.newBuilder().setParcel("P"))
                .build();

        CompletableFuture<AdminResponse> response = submit(request, OPERATOR, Duration.ofMillis(timeoutMillis));
        scheduler.runFor(Duration.ofMillis(timeoutMillis));

        assertThat(response.resultNow().getDecisions().getReportsList()).containsExactly(finished, finished);
    }

    private void startCluster(int ruleWorkerCount) {
        ClusterState.Builder state = ClusterState.newBuilder();
        state.addMembersBuilder().setId("coordinator-0").setRole(NodeRole.COORDINATOR);
        state.addMembersBuilder().setId("coordinator-1").setRole(NodeRole.COORDINATOR);
        state.addMembersBuilder().setId("catalog-0").setRole(NodeRole.CATALOG);
        IntStream.range(0, ruleWorkerCount)
                .forEach(index ->
                        state.addMembersBuilder().setId("rule-" + index).setRole(NodeRole.RULE));
        Topology topology = new Topology(state.build());
        for (Member member : state.getMembersList()) {
            SimulatedNode node = network.addNode(member.getId());
            nodeById.put(member.getId(), node);
            Supplier<String> unreadyReason = () -> unreadyReasonById.get(member.getId());
            if (member.getRole() == NodeRole.COORDINATOR) {
                admins.add(new CoordinatorAdmin(
                        node.getContext(),
                        unreadyReason,
                        new SimulatedBackgroundExecutor(node.getLoop(), () -> 0),
                        loopAdminsById.computeIfAbsent(member.getId(), _ -> new LoopGroup<>())));
                node.start(topology, admins.getLast());
            } else {
                node.start(topology, new StatusReporter(node.getContext(), unreadyReason));
            }
        }
        scheduler.runFor(Duration.ofMillis(10));
    }

    private void setGauge(String nodeId, String name, double value) {
        nodeById.get(nodeId).getContext().metrics().registerGauge(name, () -> value);
    }

    private List<QueryRecord> findTrace(long queryId) {
        return call(AdminRequest.newBuilder()
                        .setTraces(TracesRequest.newBuilder().setQueryId(queryId))
                        .build())
                .getTraces()
                .getQueriesList();
    }

    private AdminResponse call(AdminRequest request) {
        CompletableFuture<AdminResponse> response = submit(request, OPERATOR, Duration.ofSeconds(5));
        scheduler.runUntil(response::isDone, Duration.ofSeconds(6));
        return response.resultNow();
    }

    private CompletableFuture<AdminResponse> submit(AdminRequest request, TokenGrant grant, Duration timeout) {
        CompletableFuture<AdminResponse> response = new CompletableFuture<>();
        admins.getFirst()
                .handle(
                        request,
                        grant,
                        timeout.toNanos(),
                        response::complete,
                        failure -> response.completeExceptionally(Failures.toException(failure)));
        return response;
    }

    private record TestQuery(long getQueryId, long getElapsedNanos, int getReplanCount, ErrorCode code, boolean isPart)
            implements EndedQuery {
        TestQuery(long queryId, long elapsedNanos, int replanCount, ErrorCode code) {
            this(queryId, elapsedNanos, replanCount, code, false);
        }

        @Override
        public boolean isSweep() {
            return false;
        }

        @Override
        public Failure getFailure() {
            return code == null ? null : Failures.create(code, "test");
        }

        @Override
        public long getRuleVersion() {
            return 1;
        }

        @Override
        public int getJoinedRowCount() {
            return 10;
        }

        @Override
        public int getReusedRowCount() {
            return 7;
        }

        @Override
        public QueryTrace buildTrace() {
            return QueryTrace.newBuilder().setLogicalPlan("plan " + getQueryId).build();
        }
    }
}
