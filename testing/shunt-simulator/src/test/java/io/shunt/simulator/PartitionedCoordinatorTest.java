package io.shunt.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.OnScoreError;
import io.shunt.api.QueryResult;
import io.shunt.api.RecallRequest;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.SweepRequest;
import io.shunt.client.WireClient;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.SetDraining;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadParser;
import io.shunt.workload.generator.ScanGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shard's first coordinator, coordinator-2, reaches the other coordinators but not all other nodes. */
class PartitionedCoordinatorTest {
    private static final String WORKLOAD = """
            {"name": "partitioned-coordinator", "seed": 1, "warmup_s": 0, "duration_s": 30,
             "cluster": {"intake": 4, "rule": 1, "mixed": 0, "coordinators": 3, "catalog": 1, "racks": 1,
                         "cpu_limit": {"intake": 1, "rule": 1, "coordinator": 2}},
             "scans": {"rate_per_s": 10, "streams": 4},
             "rules": {"count": 10, "hit_rate": 0.3, "change_every_s": 100, "rules_per_change": 1},
             "cost": {"score_us": 10, "join_us": 10},
             "clients": {"count": 1},
             "queries": [{"class": "belt", "type": "screen", "scans_per_query": 1, "deadline_ms": 150}]}
            """;
    private static final List<String> INTAKE_IDS = List.of("intake-0", "intake-1", "intake-2", "intake-3");
    private static final int ROW_COUNT = 20;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Instant FROM =
            Instant.ofEpochMilli(VirtualScheduler.START_EPOCH_MILLIS).minusSeconds(100);

    private final Workload workload = WorkloadParser.parse(WORKLOAD, Map.of());
    private final Simulation simulation = new Simulation(new Scenario(workload, "adaptive", Map.of(), true));
    private final SimulatedCluster.Client client = simulation.getCluster().startClient();
    private int partRequestCount;

    @BeforeEach
    void storeScans() {
        var generator = new ScanGenerator(workload, FROM);
        simulation.await(client.api()
                .store(
                        IntStream.range(0, ROW_COUNT)
                                .mapToObj(index -> generator.createScan(
                                        generator.getScanId(index % 4, MILLISECONDS.toNanos(index))))
                                .toList(),
                        TIMEOUT));
        simulation
                .getCluster()
                .getNetwork()
                .observe((_, _, envelope) ->
                        partRequestCount += envelope.getClient().getRequest().hasPart() ? 1 : 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void sweepsAndRecallsAvoidACoordinatorThatCannotReachTheReplicas(int delaySeconds) {
        partition(List.of("coordinator-2"), INTAKE_IDS);
        simulation.getScheduler().runFor(Duration.ofSeconds(delaySeconds));

        assertThat(simulation.await(startSweep(TIMEOUT)).rowCount()).isEqualTo(ROW_COUNT);
        assertThat(simulation.await(startSweep(Duration.ofMillis(150))).rowCount())
                .isEqualTo(ROW_COUNT);
        assertThat(simulation.await(startRecall()).rowCount()).isEqualTo(ROW_COUNT);
    }

    @Test
    void sweepAvoidsACoordinatorThatCannotReachTheJoinWorkers() {
        partition(List.of("coordinator-2"), List.of("rule-0"));

        assertThat(simulation.await(startSweep(TIMEOUT)).rowCount()).isEqualTo(ROW_COUNT);
    }

    @Test
    void recallAvoidsACoordinatorThatCannotReachTheCatalog() {
        partition(List.of("coordinator-2"), List.of("catalog-0"));
        simulation.getScheduler().runFor(Duration.ofSeconds(10));
        var rule = new Rule(
                "ban", Action.BLOCK, "", Conditions.builder().minScore(0).build());
        simulation.await(
                client.api().changeRules(new RuleChange(List.of(rule), List.of(), true, "", 1L, null, true), TIMEOUT));
        assertThat(simulation.await(startSweep(TIMEOUT)).rowCount()).isEqualTo(ROW_COUNT);
        List<String> receiverIds = new ArrayList<>();
        simulation.getCluster().getNetwork().observe((_, receiverId, envelope) -> {
            if (envelope.getClient().hasRequest()) {
                receiverIds.add(receiverId);
            }
        });

        Throwable failure = simulation.await(startRecall().handle((_, exception) -> exception));

        assertThat(receiverIds.getFirst()).as("root coordinator").doesNotStartWith("coordinator-2");
        assertThat(failure).isNull();
    }

    @Test
    void sweepAvoidsACoordinatorThatCannotFetchItsRootsTopology() {
        partition(List.of("coordinator-2"), List.of("catalog-0"));
        CatalogRequest drain = CatalogRequest.newBuilder()
                .setSetDraining(SetDraining.newBuilder().setNodeId("intake-3").setDraining(true))
                .build();
        simulation.await(WireClient.of(client.api()).callCatalog(drain, TIMEOUT));

        assertThat(simulation.await(startSweep(TIMEOUT)).rowCount()).isEqualTo(ROW_COUNT);
    }

    @Test
    void namesTheStationsAfterFewMovesIfNoCoordinatorReachesTheReplicas() {
        partition(List.of("coordinator-0", "coordinator-1", "coordinator-2"), INTAKE_IDS);

        CompletableFuture<QueryResult> sweep = startSweep(Duration.ofSeconds(20));
        simulation.getScheduler().runFor(Duration.ofSeconds(19));
        assertThat(partRequestCount).isLessThanOrEqualTo(5);
        simulation.getScheduler().runFor(TIMEOUT);

        assertThat(sweep).isCompletedExceptionally();
        assertThat(sweep.exceptionNow())
                .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_UNAVAILABLE)
                .hasMessageContaining("intake-0");
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 300, 2_000})
    void movedPartFailsEarlyEnoughForItsCauseToReachTheCaller(int timeoutMs) {
        partition(List.of("coordinator-0", "coordinator-1", "coordinator-2"), INTAKE_IDS);
        simulation.await(startSweep(TIMEOUT).exceptionally(_ -> null));
        partRequestCount = 0;
        List<String> failureCodes = new ArrayList<>();
        simulation.getCluster().getNetwork().observe((_, receiverId, envelope) -> {
            if (receiverId.startsWith("client")
                    && envelope.getClient().getResponse().hasFailure()) {
                failureCodes.add(envelope.getClient().getResponse().getFailure().getCode());
            }
        });

        var _ = startSweep(Duration.ofMillis(timeoutMs));
        simulation.getScheduler().runFor(Duration.ofMillis(timeoutMs * 95L / 100));

        assertThat(partRequestCount).isGreaterThan(1);
        assertThat(failureCodes).contains("INPUT_UNAVAILABLE");
    }

    private void partition(List<String> coordinatorIds, List<String> workerIds) {
        simulation
                .getCluster()
                .getNetwork()
                .partition(
                        coordinatorIds.stream()
                                .flatMap(id -> Stream.of(id, LoopIds.formatLoopId(id, 1)))
                                .toList(),
                        workerIds);
    }

    private CompletableFuture<QueryResult> startRecall() {
        return client.api()
                .recall(new RecallRequest(
                        1, FROM, FROM.plusSeconds(50), null, TIMEOUT, false, false, OnScoreError.FAIL, null));
    }

    private CompletableFuture<QueryResult> startSweep(Duration timeout) {
        return client.api().sweep(new SweepRequest(FROM, FROM.plusSeconds(50), null, null, true, timeout, false));
    }
}
