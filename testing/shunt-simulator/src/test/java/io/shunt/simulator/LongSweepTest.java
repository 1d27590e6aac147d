package io.shunt.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.OnScoreError;
import io.shunt.api.QueryResult;
import io.shunt.api.RecallRequest;
import io.shunt.api.ResultRow;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.ShuntException;
import io.shunt.api.SweepRequest;
import io.shunt.checker.NaiveMatcher;
import io.shunt.client.WireClient;
import io.shunt.node.fault.FaultSettings;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GroupConfiguration;
import io.shunt.protocol.wire.ReconfigureGroup;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.testkit.KnownIssue;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.workload.Node;
import io.shunt.workload.Role;
import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadParser;
import io.shunt.workload.generator.ScanGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sweep of several seconds while the rules change 10 times a second. */
class LongSweepTest {
    private static final String WORKLOAD = """
            {"name": "long-sweep", "seed": 1, "warmup_s": 0, "duration_s": 30,
             "cluster": {"intake": 8, "rule": 4, "mixed": 0, "coordinators": 2, "catalog": 3, "racks": 2,
                         "cpu_limit": {"intake": 1, "rule": 1, "coordinator": 1}},
             "scans": {"rate_per_s": 10, "streams": 8},
             "rules": {"count": 1000, "hit_rate": 0.3, "change_every_s": 0.1, "rules_per_change": 2},
             "cost": {"score_us": 100, "join_us": 4000},
             "clients": {"count": 1},
             "queries": [{"class": "belt", "type": "screen", "scans_per_query": 1, "deadline_ms": 150}]}
            """;
    private static final int ROW_COUNT = 7_000;
    private static final Instant FROM =
            Instant.ofEpochMilli(VirtualScheduler.START_EPOCH_MILLIS).minusSeconds(100);

    private final Workload workload = WorkloadParser.parse(WORKLOAD, Map.of());
    private final Simulation simulation = new Simulation(new Scenario(workload, "adaptive", Map.of(), false));
    private final SimulatedCluster.Client client = simulation.getCluster().startClient();
    private final ScanGenerator generator = new ScanGenerator(workload, FROM);

    @BeforeEach
    void storeScans() {
        simulation.await(client.api()
                .store(IntStream.range(0, ROW_COUNT).mapToObj(this::createScan).toList(), Duration.ofSeconds(5)));
    }

    @Test
    void finishesThroughAClientThatAlsoScreens() {
        CompletableFuture<QueryResult> sweep = startSweep();

        Screens screens = screenUntilDone(sweep);

        assertEqualsWholeEvaluation(sweep.join());
        assertThat(screens.deliveredVersions()).isSorted();
        assertThat(sweep.join().ruleVersion() - screens.deliveredVersions().getFirst())
                .isBetween(64L, 100L);
        assertThat(screens.meanLatencyNanos())
                .as("screens seldom wait for the sweep")
                .isLessThan(40e6);
    }

    /** Known issue. See journal/decisions/version-rebase.md. */
    @Test
    void finishesWhileEachChangeReplacesATenthOfTheRules() {
        CompletableFuture<QueryResult> sweep = startSweep();
        for (long weightG = 1; !sweep.isDone(); weightG++) {
            Conditions conditions =
                    Conditions.builder().minWeightG(1_000_000 + weightG).build();
            List<Rule> rules = IntStream.range(0, 100)
                    .mapToObj(index -> new Rule("heavy-" + index, Action.INSPECT, "", conditions))
                    .toList();
            simulation.await(client.api().changeRules(RuleChange.of(rules, List.of()), Duration.ofSeconds(5)));
            simulation.getScheduler().runFor(Duration.ofMillis(500));
        }

        KnownIssue.expectFailure(
                "DEADLINE_EXCEEDED",
                () -> assertThat(sweep.handle((_, cause) -> cause == null ? null : ((ShuntException) cause).getCode())
                                .join())
                        .isNull());
    }

    @Test
    void recallFinishesThroughAClientThatAlsoScreens() {
        RecallRequest request = prepareRecallOfAllRows();
        CompletableFuture<QueryResult> recall = client.api().recall(request);

        Screens screens = screenUntilDone(recall);

        assertEqualsWholeEvaluation(recall.join());
        assertThat(screens.deliveredVersions()).isSorted();
        assertThat(recall.join().ruleVersion()).isGreaterThan(request.sinceVersion() + 64);
    }

    @Test
    void recallThatAllowsAnOlderVersionOutlastsTheVersionsThatWorkersHold() {
        RecallRequest request = prepareRecallOfAllRows();
        CompletableFuture<QueryResult> recall = client.api().recall(request.allowOlderVersion());

        Screens screens = screenUntilDone(recall);

        assertEqualsWholeEvaluation(recall.join());
        assertThat(recall.join().ruleVersion()).isLessThan(request.sinceVersion() + 4);
        assertThat(Collections.max(screens.deliveredVersions())).isGreaterThan(request.sinceVersion() + 64);
    }

    @Test
    void recallNamesTheStationsThatLackAReadQuorum() {
        RecallRequest request = prepareRecallOfAllRows();
        ReplicaGroup group = simulation.getCluster().getInitialTopology().requireGroup("intake-0");
        workload.cluster().getNodes(Role.INTAKE).stream()
                .filter(node -> group.getReplicasList().indexOf(node.id()) > 0)
                .forEach(simulation.getCluster()::kill);
        // A failure that a coordinator sent at the deadline would arrive after the caller's own timeout.
        for (Node coordinator : workload.cluster().getNodes(Role.COORDINATOR)) {
            simulation
                    .getCluster()
                    .applySettings(
                            coordinator,
                            FaultSettings.builder()
                                    .sendDelayNanos(MILLISECONDS.toNanos(20))
                                    .build());
        }

        Throwable failure = simulation.await(client.api().recall(request).handle((_, cause) -> cause));

        assertThat(failure)
                .isInstanceOfSatisfying(
                        ShuntException.class,
                        cause -> assertThat(cause.getCode()).isEqualTo(ErrorCode.INPUT_UNAVAILABLE))
                .hasMessageContaining("intake-0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followsTheMembersOfItsGroups(boolean isRecall) {
        CompletableFuture<QueryResult> query =
                isRecall ? client.api().recall(prepareRecallOfAllRows().allowOlderVersion()) : startSweep();
        ClusterState topology = simulation.getCluster().getInitialTopology().getState();
        ReplicaGroup group = topology.getGroups(0);
        // The group's pages cannot arrive before it has only other members.
        simulation
                .getCluster()
                .getNetwork()
                .drop((senderId, _, envelope) -> group.getReplicasList().contains(senderId)
                        && envelope.hasExecution()
                        && (envelope.getExecution().getOutput().hasPage()
                                || envelope.getExecution().getOutput().hasSlice()));
        List<String> replicaIds = new ArrayList<>(group.getReplicasList());
        for (int index = 0; index < replicaIds.size(); index++) {
            replicaIds.set(index, topology.getGroups(1).getReplicas(index));
            changeMembers(group, replicaIds);
        }

        assertEqualsWholeEvaluation(simulation.await(query));
    }

    /** Returns when the change is complete. */
    private void changeMembers(ReplicaGroup group, List<String> replicaIds) {
        callCatalog(CatalogRequest.newBuilder()
                .setReconfigureGroup(ReconfigureGroup.newBuilder()
                        .setGroupId(group.getId())
                        .setBaseGroupEpoch(fetchFirstGroup().getEpoch())
                        .setConfiguration(GroupConfiguration.newBuilder()
                                .addAllReplicas(replicaIds)
                                .setWriteQuorum(group.getWriteQuorum())
                                .setReadQuorum(group.getReadQuorum()))));
        ReplicaGroup changed;
        int pollCount = 0;
        do {
            assertThat(pollCount++).as("polls until the change is complete").isLessThan(100);
            simulation.getScheduler().runFor(Duration.ofMillis(100));
            changed = fetchFirstGroup();
        } while (changed.hasChange() || !changed.getReplicasList().equals(replicaIds));
    }

    private ReplicaGroup fetchFirstGroup() {
        return callCatalog(CatalogRequest.newBuilder().setGetTopology(true))
                .getTopology()
                .getGroups(0);
    }

    private CatalogResponse callCatalog(CatalogRequest.Builder request) {
        return simulation.await(WireClient.of(client.api()).callCatalog(request.build(), Duration.ofSeconds(5)));
    }

    @Test
    void outlastsTheVersionsThatWorkersHold() {
        assertEqualsWholeEvaluation(simulation.await(startSweep()));
    }

    @Test
    void recallReportsTheRowsThatItHasRead() {
        List<Long> readRowCounts = new ArrayList<>();

        assertEqualsWholeEvaluation(
                simulation.await(client.api().recall(prepareRecallOfAllRows(), readRowCounts::add)));

        assertThat(readRowCounts).isSorted().endsWith((long) ROW_COUNT);
    }

    /** Known issue for large screens. See journal/bugs/repeated-queries.md. */
    @ParameterizedTest
    @ValueSource(strings = {"sweep", "recall", "screen"})
    void repeatUnderTheSameQueryIdSharesTheWork(String type) {
        RecallRequest recall = prepareRecallOfAllRows().allowOlderVersion();
        // With its first sweep, each coordinator learns that the other has started.
        for (int count = 0; count < 8; count++) {
            simulation.await(simulation
                    .getCluster()
                    .startClient()
                    .api()
                    .sweep(new SweepRequest(FROM, FROM, null, null, true, Duration.ofSeconds(1), false)));
            simulation.getScheduler().runFor(Duration.ofMillis(100));
        }
        var joinedRowCount = new LongAdder();
        simulation
                .getCluster()
                .getNetwork()
                .observe((_, _, envelope) ->
                        joinedRowCount.add(envelope.getExecution().getOutput().getJoinedRowCount()));
        List<CompletableFuture<?>> copies = new ArrayList<>();
        for (int count = 0; count < 2; count++) {
            SimulatedCluster.Client caller = simulation.getCluster().startClient();
            long startNanos = caller.loop().nanoTime();
            copies.add(
                    switch (type) {
                        case "sweep" -> caller.api().sweep(createSweep(), startNanos, 7);
                        case "recall" -> caller.api().recall(recall, startNanos, 7);
                        default -> caller.api().screen(createLargeScreen(), startNanos, 7);
                    });
            simulation.getScheduler().runFor(Duration.ofMillis(700));
        }
        // Of two copies that run in full, one can be shed.
        copies.forEach(copy -> simulation.await(copy.exceptionally(_ -> null)));

        KnownIssue.Check check = () -> {
            assertThat(joinedRowCount.sum()).as("joined rows").isLessThan(ROW_COUNT * 3 / 2);
            assertThat(copies).as("copies with few joined rows").noneMatch(CompletableFuture::isCompletedExceptionally);
        };
        if (!type.equals("screen")) {
            assertThatCode(check::run).doesNotThrowAnyException();
        } else {
            KnownIssue.expectFailure("joined rows", check);
        }
    }

    @Test
    void recallThatReusesAQueryIdCountsAScanThatWasConfirmedAfterTheFirstCall() {
        RecallRequest recall = prepareRecallOfAllRows().allowOlderVersion();
        CompletableFuture<QueryResult> first =
                client.api().recall(recall, client.loop().nanoTime(), 7);
        simulation.getScheduler().runFor(Duration.ofMillis(700));
        Scan laterScan = generator.createScan(generator.getScanId(1, 0));
        simulation.await(client.api().store(List.of(laterScan), Duration.ofSeconds(5)));

        QueryResult second =
                simulation.await(client.api().recall(recall, client.loop().nanoTime(), 7));

        assertThat(second.rowCount()).isEqualTo(ROW_COUNT + 1);
        assertThat(simulation.await(first).rowCount()).isBetween((long) ROW_COUNT, ROW_COUNT + 1L);
    }

    private record Screens(List<Long> deliveredVersions, double meanLatencyNanos) {}

    /** The delivered versions include that of {@code query}. */
    private Screens screenUntilDone(CompletableFuture<QueryResult> query) {
        List<Long> deliveredVersions = new ArrayList<>();
        List<CompletableFuture<Long>> latencies = new ArrayList<>();
        VirtualScheduler scheduler = simulation.getScheduler();
        CompletableFuture<Void> delivery = query.thenAccept(result -> deliveredVersions.add(result.ruleVersion()));
        while (!delivery.isDone()) {
            long startNanos = scheduler.nanoTime();
            var request = new ScreenRequest(List.of(createScan(ROW_COUNT + latencies.size())), Duration.ofMillis(150));
            latencies.add(client.api().screen(request).thenApply(screen -> {
                deliveredVersions.add(screen.result().ruleVersion());
                return scheduler.nanoTime() - startNanos;
            }));
            scheduler.runFor(Duration.ofMillis(20));
        }
        return new Screens(
                deliveredVersions,
                latencies.stream().mapToLong(simulation::await).average().orElseThrow());
    }

    /** Publishes a rule that matches every scan, and returns a recall since the version before it. */
    private RecallRequest prepareRecallOfAllRows() {
        var rule = new Rule(
                "all", Action.INSPECT, "", Conditions.builder().minScore(0).build());
        long version = simulation.await(
                client.api().changeRules(RuleChange.of(List.of(rule), List.of()), Duration.ofSeconds(5)));
        return new RecallRequest(
                version - 1,
                FROM,
                FROM.plusMillis(ROW_COUNT),
                null,
                Duration.ofSeconds(20),
                false,
                true,
                OnScoreError.FAIL,
                null);
    }

    private Scan createScan(int index) {
        return generator.createScan(generator.getScanId(index % 8, MILLISECONDS.toNanos(index)));
    }

    private CompletableFuture<QueryResult> startSweep() {
        return client.api().sweep(createSweep());
    }

    private static SweepRequest createSweep() {
        return new SweepRequest(
                FROM, FROM.plusMillis(ROW_COUNT), null, null, true, Duration.ofSeconds(20), false, true);
    }

    private ScreenRequest createLargeScreen() {
        return new ScreenRequest(
                IntStream.range(0, ROW_COUNT).mapToObj(this::createScan).toList(), Duration.ofSeconds(20));
    }

    private void assertEqualsWholeEvaluation(QueryResult result) {
        var matcher = new NaiveMatcher(simulation
                .await(client.api().getRules(result.ruleVersion(), Duration.ofSeconds(5)))
                .rules());
        assertThat(result.rowCount()).isEqualTo(ROW_COUNT);
        assertThat(result.rows()).hasSize(ROW_COUNT);
        for (ResultRow row : result.rows()) {
            assertThat(row.ruleIds())
                    .isEqualTo(matcher.findMatches(row.scan(), row.scores()).stream()
                            .map(Rule::id)
                            .toList());
        }
    }
}
