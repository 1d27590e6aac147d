package io.shunt.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.client.ShuntClient;
import io.shunt.coordinator.Coordinator;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.workload.WorkloadParser;
import io.shunt.workload.report.Report;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Homes, borrowing and overload control together, as a report shows them. */
class HomeCoordinatorTest {
    private static final String WORKLOAD = """
            {"name": "test", "seed": 1, "warmup_s": 1, "duration_s": 5,
             "cluster": {"intake": 24, "rule": 12, "coordinators": 3, "catalog": 1, "racks": 12,
                         "cpu_limit": {"rule": 0.5, "coordinator": 1}},
             "scans": {"rate_per_s": 1200, "streams": 240},
             "rules": {"count": 10},
             "cost": {"score_us": 10, "join_us": 400},
             "queries": [{"class": "belt", "type": "screen", "scans_per_query": [1, 3], "deadline_ms": [150, 300]},
                         {"class": "sweep", "type": "sweep", "rate_per_s": 50, "window_ms": 60, "lag_ms": 200,
                          "deadline_ms": [300, 500]}],
             "report_windows": [{"name": "during", "at_s": 1, "for_s": 2}, {"name": "after", "at_s": 4, "for_s": 1}],
             "clients": {"count": 24}}
            """;

    @Test
    void everyCoordinatorNamesTheHomeThatRunsAScreen() {
        var simulation = new Simulation(new Scenario(
                WorkloadParser.parse(WORKLOAD, Map.of()), "adaptive", Map.of(), /* checksInvariants= */ false));
        SimulatedCluster cluster = simulation.getCluster();
        ShuntClient client = cluster.startClient().api();
        simulation.await(client.discover(Duration.ofSeconds(1)));
        simulation.getScheduler().runFor(Duration.ofSeconds(5));
        Set<String> homeIds = new HashSet<>();

        for (int index = 0; index < 24; index++) {
            Scan scan = Scan.builder(
                            "intake-" + index, "1", Instant.ofEpochMilli(VirtualScheduler.START_EPOCH_MILLIS), "parcel")
                    .build();
            String homeId = simulation
                    .await(client.screen(new ScreenRequest(List.of(scan), Duration.ofSeconds(1), /* explain= */ true)))
                    .result()
                    .explanation()
                    .coordinator();

            homeIds.add(homeId);
            assertThat(List.of("coordinator-0", "coordinator-1", "coordinator-2"))
                    .extracting(id -> cluster.getMachine(id)
                            .getComponent(Coordinator.class)
                            .findHomeUrl(scan.station()))
                    .containsOnly(
                            cluster.getInitialTopology().findMember(homeId).getHttpUrl());
        }
        assertThat(homeIds).hasSize(3);
    }

    /** Only the loop that has screened a row holds its verdict. */
    @Test
    void sweepsReadEachRowOnTheLoopThatScreenedIt() {
        Report report = simulate(Map.of(), /* reuseCacheMib= */ 16, Map.of());

        assertThat(report.reuse().verdictHitRate()).isGreaterThan(0.7);
    }

    @Test
    void shardBorrowsWorkersInsteadOfSheddingWhenItsOwnAreFull() {
        // Each of the three shards has two cores of its own. The hot one needs 2.5, and all together 3.8.
        Report report = simulate(
                Map.of("workers_per_shard", "1", "shards_per_worker", "1"),
                /* reuseCacheMib= */ 0,
                Map.of("scans.streams", "24", "scans.stream_zipf", "0", "scans.bursts", """
                        [{"at_s": 0, "for_s": 5, "factor": 24, "hottest_streams": 1}]"""));

        assertThat(report.classes().values()).allMatch(summary -> summary.missed() == 0);
    }

    @Test
    void shardsThatShareTheirWorkersRefuseSweepsInsteadOfTimingOut() {
        // Screens take half of the join capacity, and sweeps would take three times the rest.
        Report report = simulate(
                Map.of(),
                /* reuseCacheMib= */ 0,
                Map.of(
                        "cluster.coordinators",
                        "6",
                        "cluster.rule",
                        "24",
                        "duration_s",
                        "3",
                        "cost.join_us",
                        "2400",
                        "scans.rate_per_s",
                        "2500",
                        "report_windows",
                        "[]"));

        Report.ClassSummary sweeps = report.classes().get("sweep");
        assertThat(sweeps.timedOut()).isLessThan(sweeps.refused() / 20);
        assertThat(sweeps.missRate()).isLessThan(0.8);
    }

    @Test
    void sweepsBehindABacklogUseFullBatches() {
        // The workers are 90% busy with 26,000 rows. A short batch has 4 of them.
        Report report =
                simulate(Map.of(), /* reuseCacheMib= */ 0, Map.of("cost.join_us", "1000", "scans.rate_per_s", "1300"));

        assertThat(report.counters().get("fragments_completed_total{operator=\"join\"}"))
                .isLessThan(5_400);
        assertThat(report.classes().values()).allMatch(summary -> summary.missed() == 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 7})
    void fullCoordinatorsRefuseSweepsAnswerScreensAndRecover(int factor) {
        Report report = simulate(Map.of(), /* reuseCacheMib= */ 0, Map.of("faults", """
                [{"kind": "slow_cpu", "target": {"role": "coordinator"}, "factor": %d, "at_s": 0, "for_s": 3}]""".formatted(factor)));

        Map<String, Report.ClassSummary> during = report.windows().get("during").classes();
        assertThat(during.get("belt").missRate()).isLessThan(0.005);
        assertThat(during.get("belt").latencyMs().p50()).isLessThan(75);
        assertThat(during.get("sweep").timedOut())
                .isLessThan(Math.max(1, during.get("sweep").refused() / 20));
        assertThat(during.get("sweep").refused()).isGreaterThanOrEqualTo(20);
        assertThat(during.get("sweep").missRate()).isLessThan(0.8);
        assertThat(report.windows().get("after").classes().values()).allMatch(summary -> summary.missed() == 0);
    }

    @Test
    void queriesStayOffASlowedCoordinatorUntilItRecovers() {
        Report report = simulate(
                Map.of(),
                /* reuseCacheMib= */ 16,
                Map.of(
                        "warmup_s",
                        "4",
                        "duration_s",
                        "12",
                        "cluster.coordinators",
                        "5",
                        "scans.rate_per_s",
                        "2400",
                        "report_windows",
                        """
                [{"name": "slow", "at_s": 1, "for_s": 7}]""",
                        "faults",
                        """
                [{"kind": "slow_cpu", "target": {"role": "coordinator", "rack": 2}, "factor": 10, "at_s": 0, "for_s": 8}]"""));

        Map<String, Report.ClassSummary> slow = report.windows().get("slow").classes();
        assertThat(slow.values()).allMatch(summary -> summary.missed() == 0);
        assertThat(slow.get("sweep").latencyMs().max()).isLessThan(100);
    }

    @Test
    void queriesStayOffACoordinatorThatKeepsStallingBriefly() {
        Report report = simulate(
                Map.of(),
                /* reuseCacheMib= */ 16,
                Map.of("duration_s", "8", "cluster.coordinators", "5", "report_windows", """
                [{"name": "stalls", "at_s": 2, "for_s": 6}]""", "faults", """
                [{"kind": "pause", "target": {"role": "coordinator", "rack": 2}, "at_s": 0, "for_s": 0.04,
                  "repeat": {"count": 100, "every_s": 0.08}}]"""));

        assertThat(report.windows()
                        .get("stalls")
                        .classes()
                        .get("sweep")
                        .latencyMs()
                        .p99())
                .isLessThan(40);
    }

    @Test
    void queriesOfAPausedCoordinatorMoveToOneThatKeepsStallingBriefly() {
        Report report = simulate(
                Map.of(),
                /* reuseCacheMib= */ 16,
                Map.of("duration_s", "4", "cluster.coordinators", "2", "report_windows", "[]", "faults", """
                [{"kind": "pause", "target": {"role": "coordinator", "rack": 0}, "at_s": 0, "for_s": 0.025,
                  "repeat": {"count": 66, "every_s": 0.06}},
                 {"kind": "pause", "target": {"role": "coordinator", "rack": 1}, "at_s": 3, "for_s": 0.5}]"""));

        assertThat(report.classes().values()).allMatch(summary -> summary.missed() == 0);
    }

    @Test
    void restartedCoordinatorRegainsItsStationsWithoutLosingReuse() {
        Report report = simulate(Map.of(), /* reuseCacheMib= */ 16, Map.of("duration_s", "6", "faults", """
                [{"kind": "kill", "target": {"role": "coordinator", "count": 1}, "at_s": 0, "restart_after_s": 0.5,
                  "disk": "keep"}]"""));

        assertThat(report.classes().values()).allMatch(summary -> summary.missed() == 0);
        assertThat(report.reuse().verdictHitRate()).isGreaterThan(0.7);
    }

    private static Report simulate(Map<String, String> tuning, double reuseCacheMib, Map<String, String> overrides) {
        var scenario = new Scenario(
                WorkloadParser.parse(WORKLOAD, overrides),
                "adaptive",
                tuning,
                reuseCacheMib,
                CostProfile.HIGH,
                /* checksInvariants= */ false);
        Report report = Simulation.run(scenario, Map.of()).report();
        assertThat(report.violations()).isEmpty();
        return report;
    }
}
