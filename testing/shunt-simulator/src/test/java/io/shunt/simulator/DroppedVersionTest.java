package io.shunt.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.OnScoreError;
import io.shunt.api.QueryResult;
import io.shunt.api.RecallRequest;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.SweepRequest;
import io.shunt.client.ScreenResult;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.workload.Fault;
import io.shunt.workload.Node;
import io.shunt.workload.Role;
import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadParser;
import io.shunt.workload.generator.ScanGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries of 10 s whose version is superseded. Each version has one rule, so a delta saves nothing. */
class DroppedVersionTest {
    private static final String WORKLOAD = """
            {"name": "dropped-version", "seed": 1, "warmup_s": 0, "duration_s": 30,
             "cluster": {"intake": 4, "rule": 2, "mixed": 0, "coordinators": 2, "catalog": 1, "racks": 2,
                         "cpu_limit": {"intake": 1, "rule": 1, "coordinator": 1}},
             "scans": {"rate_per_s": 10, "streams": 4},
             "rules": {"count": 10, "hit_rate": 0.3, "change_every_s": 100, "rules_per_change": 1},
             "cost": {"score_us": 10, "join_us": 10000},
             "clients": {"count": 1},
             "queries": [{"class": "belt", "type": "screen", "scans_per_query": 1, "deadline_ms": 150}]}
            """;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Instant FROM =
            Instant.ofEpochMilli(VirtualScheduler.START_EPOCH_MILLIS).minusSeconds(100);

    private final Workload workload = WorkloadParser.parse(WORKLOAD, Map.of());
    private final Simulation simulation = new Simulation(new Scenario(workload, "adaptive", Map.of(), false));
    private final SimulatedCluster.Client client = simulation.getCluster().startClient();
    private final SimulatedCluster.Client analyst = simulation.getCluster().startClient();
    private final ScanGenerator generator = new ScanGenerator(workload, FROM);
    private final List<Scan> scans = IntStream.range(0, 2_000)
            .mapToObj(index -> generator.createScan(generator.getScanId(index % 4, MILLISECONDS.toNanos(index))))
            .toList();
    private long version = 1;

    @BeforeEach
    void storeScans() {
        simulation.await(client.api().store(scans, TIMEOUT));
        publishVersion();
    }

    @ParameterizedTest
    @ValueSource(strings = {"sweep", "recall", "screen"})
    void finishesAfterOneChangeAndARestartOfTheJoinWorkers(String type) {
        CompletableFuture<QueryResult> query = startQuery(type);
        simulation.getScheduler().runFor(Duration.ofSeconds(1));
        publishVersion();
        for (Node node : workload.cluster().getNodes(Role.RULE)) {
            simulation.getCluster().kill(node);
            simulation.getCluster().restart(node, Fault.Disk.KEEP, 0);
        }

        assertResult(simulation.await(query), type.equals("recall") ? 2 : 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"sweep", "recall", "screen"})
    void keepsItsVersionThroughMoreChangesThanWorkersHold(String type) {
        CompletableFuture<QueryResult> query = startQuery(type);
        simulation.getScheduler().runFor(Duration.ofMillis(100));
        while (!query.isDone()) {
            publishVersion();
            simulation.getScheduler().runFor(Duration.ofMillis(5));
        }

        assertResult(query.join(), 2);
        assertThat(version).isGreaterThan(100);
    }

    private void publishVersion() {
        var rule = new Rule(
                "rule-" + (version + 1),
                Action.BLOCK,
                "",
                Conditions.builder().minScore(0).build());
        version = simulation.await(analyst.api()
                .changeRules(new RuleChange(List.of(rule), List.of(), true, "", version, null, true), TIMEOUT));
    }

    private CompletableFuture<QueryResult> startQuery(String type) {
        return switch (type) {
            case "sweep" ->
                client.api().sweep(new SweepRequest(FROM, FROM.plusSeconds(50), null, null, true, TIMEOUT, false));
            case "recall" ->
                client.api()
                        .recall(new RecallRequest(
                                1, FROM, FROM.plusSeconds(50), null, TIMEOUT, false, false, OnScoreError.FAIL, null));
            default -> client.api().screen(new ScreenRequest(scans, TIMEOUT)).thenApply(ScreenResult::result);
        };
    }

    private void assertResult(QueryResult result, long expectedVersion) {
        assertThat(result.ruleVersion()).isEqualTo(expectedVersion);
        assertThat(result.rows())
                .hasSameSizeAs(scans)
                .allMatch(row -> row.ruleIds().equals(List.of("rule-" + expectedVersion)));
    }
}
