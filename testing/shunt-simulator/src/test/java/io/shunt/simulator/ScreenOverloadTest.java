package io.shunt.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.testkit.KnownIssue;
import io.shunt.testkit.SimulatedHost;
import io.shunt.workload.WorkloadParser;
import io.shunt.workload.report.Report;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** See journal/bugs/idle-intake-nodes-under-overload.md. */
class ScreenOverloadTest {
    private static final String WORKLOAD = """
            {"name": "test", "seed": 11, "warmup_s": 2, "duration_s": 3,
             "cluster": {"intake": 4, "rule": 3, "coordinators": 1, "catalog": 1, "racks": 4,
                         "cpu_limit": {"intake": 0.3, "rule": 0.75}},
             "scans": {"rate_per_s": 6000, "streams": 16},
             "rules": {"count": 10},
             "cost": {"score_us": 100, "join_us": 400},
             "queries": [{"class": "belt", "type": "screen", "scans_per_query": [1, 3], "deadline_ms": [150, 300]}]}
            """;

    private static final String SHARED_MACHINE_WORKLOAD = """
            {"name": "test", "seed": 11, "warmup_s": 2, "duration_s": 3,
             "cluster": {"intake": 4, "rule": 6, "coordinators": 2, "catalog": 1, "racks": 4},
             "scans": {"rate_per_s": 2000, "streams": 16},
             "rules": {"count": 10},
             "cost": {"score_us": 150, "join_us": 500},
             "queries": [{"class": "belt", "type": "screen", "scans_per_query": [1, 3], "deadline_ms": [150, 300]},
                         {"class": "sweep", "type": "sweep", "rate_per_s": 20, "intake_nodes": 4, "window_ms": 75,
                          "lag_ms": 200, "deadline_ms": [300, 500]}]}
            """;

    @Test
    void intakeNodesKeepScoringWhileTheJoinWorkersAreOverloaded() {
        var scenario = new Scenario(
                WorkloadParser.parse(WORKLOAD, Map.of()),
                "adaptive",
                Map.of(),
                /* reuseCacheMib= */ 0,
                CostProfile.CALIBRATED,
                /* checksInvariants= */ false);

        Report report = Simulation.run(scenario, Map.of()).report();

        assertThat(report.violations()).isEmpty();
        // Join workers that also score every row can answer at most 4,500 of the 6,000 scans a second.
        assertThat(report.classes().get("belt").rowsAnswered()).isGreaterThan(3 * 4_700L);
    }

    /** See journal/decisions/screens-first.md. The screens alone take nine tenths of the machine. */
    @Test
    void refusesSweepsAtTheirRootWhileTheyStarveTheScreensOfAMachine() {
        Report report = simulateSharedMachine(Map.of(), /* reuseCacheMib= */ 0);

        assertThat(report.counters().get("sweeps_throttled_total")).isPositive();
        assertThat(report.classes().get("belt").missRate()).isLessThan(0.04);
    }

    /** Known issue. The scorer takes three quarters of the machine, and the sweeps find their verdicts in the cache. */
    @Test
    void answersCachedSweepsWhileACostlyScorerFillsTheMachine() {
        Report report = simulateSharedMachine(
                Map.of(
                        "cluster.rule", "4",
                        "cluster.coordinators", "1",
                        "scans.rate_per_s", "90",
                        "cost", "{\"score_us\": 25000, \"join_us\": 10}",
                        "queries", """
                [{"class": "belt", "type": "screen", "scans_per_query": 1, "deadline_ms": 150},
                 {"class": "sweep", "type": "sweep", "rate_per_s": 20, "intake_nodes": 4, "window_ms": 75,
                  "lag_ms": 500, "deadline_ms": 500}]"""),
                /* reuseCacheMib= */ 32);
        assertThat(report.reuse().verdictHitRate()).isPositive();

        KnownIssue.expectFailure(
                "refused sweeps",
                () -> assertThat(report.classes().get("sweep").refused())
                        .as("refused sweeps")
                        .isZero());
    }

    /** Known issue. The screens alone fit the machine after the step too. */
    @Test
    void answersScreensInTheSecondInWhichTheLoadStepsBeyondTheCapacity() {
        Report report = simulateSharedMachine(
                Map.of(
                        "warmup_s", "1",
                        "duration_s", "1",
                        "scans.rate_per_s", "600",
                        "scans.bursts", "[{\"at_s\": 0, \"for_s\": 1, \"factor\": 3.5}]",
                        "queries", """
                [{"class": "belt", "type": "screen", "scans_per_query": [1, 3], "deadline_ms": [150, 300]},
                 {"class": "sweep", "type": "sweep", "rate_per_s": 100, "intake_nodes": 4, "window_ms": 75,
                  "lag_ms": 200, "deadline_ms": [300, 500]}]"""),
                /* reuseCacheMib= */ 0);
        double stepMissRate = report.classes().get("belt").missRate();
        assertThat(stepMissRate).isLessThan(0.5);

        KnownIssue.expectFailure(
                "miss rate", () -> assertThat(stepMissRate).as("miss rate").isLessThan(0.001));
    }

    private static Report simulateSharedMachine(Map<String, String> overrides, double reuseCacheMib) {
        var scenario = new Scenario(
                WorkloadParser.parse(SHARED_MACHINE_WORKLOAD, overrides),
                "adaptive",
                Map.of(),
                reuseCacheMib,
                CostProfile.FLEET,
                /* checksInvariants= */ false,
                List.of(new SimulatedHost.Spec(3, 0.1)));
        Report report = Simulation.run(scenario, Map.of()).report();
        assertThat(report.violations()).isEmpty();
        return report;
    }
}
