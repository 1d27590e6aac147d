package io.shunt.simulator;

import static org.assertj.core.api.Assertions.assertThat;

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
        var scenario = new Scenario(
                WorkloadParser.parse(SHARED_MACHINE_WORKLOAD, Map.of()),
                "adaptive",
                Map.of(),
                /* reuseCacheMib= */ 0,
                CostProfile.FLEET,
                /* checksInvariants= */ false,
                List.of(new SimulatedHost.Spec(3, 0.1)));

        Report report = Simulation.run(scenario, Map.of()).report();

        assertThat(report.violations()).isEmpty();
        assertThat(report.counters().get("sweeps_throttled_total")).isPositive();
        assertThat(report.classes().get("belt").missRate()).isLessThan(0.04);
    }
}
