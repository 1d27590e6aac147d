package io.shunt.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.OnScoreError;
import io.shunt.api.QueryResult;
import io.shunt.api.RecallRequest;
import io.shunt.api.ResultRow;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.SweepRequest;
import io.shunt.checker.NaiveMatcher;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
    private final Simulation simulation =
            new Simulation(new Scenario(workload, "adaptive", Map.of("groups_per_shard", "1"), false));
    private final SimulatedCluster.Client client = simulation.getCluster().startClient();
    private final ScanGenerator generator = new ScanGenerator(workload, FROM);

    @BeforeEach
    void storeScans() {
        simulation.await(client.api()
                .store(IntStream.range(0, ROW_COUNT).mapToObj(this::createScan).toList(), Duration.ofSeconds(5)));
    }

    @Test
    void finishesThroughAClientThatAlsoScreens() {
        List<Long> deliveredVersions = new ArrayList<>();
        List<CompletableFuture<Long>> screenLatencies = new ArrayList<>();
        VirtualScheduler scheduler = simulation.getScheduler();
        CompletableFuture<QueryResult> sweep =
                startSweep().whenComplete((result, _) -> deliveredVersions.add(result.ruleVersion()));
        while (!sweep.isDone()) {
            long startNanos = scheduler.nanoTime();
            var request =
                    new ScreenRequest(List.of(createScan(ROW_COUNT + screenLatencies.size())), Duration.ofMillis(150));
            screenLatencies.add(client.api().screen(request).thenApply(screen -> {
                deliveredVersions.add(screen.result().ruleVersion());
                return scheduler.nanoTime() - startNanos;
            }));
            scheduler.runFor(Duration.ofMillis(20));
        }

        assertEqualsWholeEvaluation(sweep.join());
        assertThat(deliveredVersions).isSorted();
        assertThat(sweep.join().ruleVersion() - deliveredVersions.getFirst()).isBetween(64L, 100L);
        assertThat(screenLatencies.stream()
                        .mapToLong(simulation::await)
                        .average()
                        .orElseThrow())
                .as("screens seldom wait for the sweep")
                .isLessThan(40e6);
    }

    @Test
    void outlastsTheVersionsThatWorkersHold() {
        assertEqualsWholeEvaluation(simulation.await(startSweep()));
    }

    @Test
    void recallReportsTheRowsThatItHasRead() {
        var rule = new Rule(
                "all", Action.INSPECT, "", Conditions.builder().minScore(0).build());
        long version = simulation.await(
                client.api().changeRules(RuleChange.of(List.of(rule), List.of()), Duration.ofSeconds(5)));
        List<Long> readRowCounts = new ArrayList<>();
        var request = new RecallRequest(
                version - 1,
                FROM,
                FROM.plusMillis(3_000),
                null,
                Duration.ofSeconds(20),
                false,
                false,
                OnScoreError.FAIL,
                null);

        assertThat(simulation
                        .await(client.api().recall(request, readRowCounts::add))
                        .rows())
                .hasSize(3_000);
        assertThat(readRowCounts).isSorted().endsWith(3_000L);
    }

    private Scan createScan(int index) {
        return generator.createScan(generator.getScanId(index % 8, MILLISECONDS.toNanos(index)));
    }

    private CompletableFuture<QueryResult> startSweep() {
        return client.api()
                .sweep(new SweepRequest(
                        FROM, FROM.plusMillis(ROW_COUNT), null, null, true, Duration.ofSeconds(20), false, true));
    }

    private void assertEqualsWholeEvaluation(QueryResult result) {
        var matcher = new NaiveMatcher(simulation
                .await(client.api().getRules(result.ruleVersion(), Duration.ofSeconds(5)))
                .rules());
        assertThat(result.rows()).hasSize(ROW_COUNT);
        for (ResultRow row : result.rows()) {
            assertThat(row.ruleIds())
                    .isEqualTo(matcher.findMatches(row.scan(), row.scores()).stream()
                            .map(Rule::id)
                            .toList());
        }
    }
}
