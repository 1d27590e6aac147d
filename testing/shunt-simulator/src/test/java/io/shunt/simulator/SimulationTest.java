package io.shunt.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadParser;
import io.shunt.workload.fault.FaultMark;
import io.shunt.workload.report.Report;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SimulationTest {
    private static final String WORKLOAD = """
            {"name": "test", "seed": 1, "warmup_s": 1, "duration_s": 3,
             "cluster": {"intake": 4, "rule": 3, "mixed": 1, "coordinators": 2, "catalog": 3, "racks": 4,
                         "cpu_limit": {"rule": 0.5, "mixed": 0.5}},
             "scans": {"rate_per_s": 200, "streams": 16},
             "rules": {"count": 100, "hit_rate": 0.1, "change_every_s": 1, "rules_per_change": 5},
             "cost": {"score_us": 100, "join_us": 200},
             "queries": [{"class": "belt", "type": "screen", "scans_per_query": [1, 3], "deadline_ms": 200},
                         {"class": "sweep", "type": "sweep", "rate_per_s": 4, "window_ms": 200, "deadline_ms": 400}],
             "faults": [{"kind": "pause", "target": {"role": "rule"}, "at_s": 0.5, "for_s": 1},
                        {"kind": "pause", "target": {"role": "mixed"}, "at_s": 2, "for_s": 1}]}
            """;

    /** Prints what {@link #reproducesRunInAnotherJvm} compares. */
    public static void main(String[] arguments) {
        System.out.print(describeRandomFaultRuns());
    }

    @Test
    void reproducesReportFromSeed() {
        Report report = simulate("adaptive", Map.of());
        assertThat(simulate("adaptive", Map.of())).isEqualTo(report);
        assertThat(simulate("adaptive", Map.of("seed", "2")).cpuS()).isNotEqualTo(report.cpuS());
    }

    /** Identity hashes and the iteration order of immutable collections differ between JVMs. */
    @Test
    void reproducesRunInAnotherJvm() throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process process = new ProcessBuilder(
                        java,
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        getClass().getName())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        String expected = describeRandomFaultRuns();
        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).isEqualTo(expected);
        assertThat(process.waitFor()).isZero();
    }

    @Test
    void checksTheShadowRulesOfEachRow() {
        Report report = simulate("adaptive", Map.of("rules.shadow_share", "0.5", "rules.hit_rate", "0.3"));

        assertThat(report.violations()).isEmpty();
        assertThat(report.classes().get("belt").missed()).isZero();
    }

    @Test
    void missesDuringPauseOnlyWithoutReplanning() {
        Report adaptive = simulate("adaptive", Map.of());
        assertThat(adaptive.violations()).isEmpty();
        assertThat(adaptive.classes().get("belt").missed()).isZero();
        assertThat(adaptive.workRatio()).isBetween(0.95, 1.2);
        assertThat(adaptive.engineCpuShare().get("rule")).isStrictlyBetween(0.0, 1.0);
        assertThat(adaptive.packetsPerS()).containsKeys("client.screen", "catalog.pin_request");
        Report unchangedPlans = simulate("static", Map.of());
        assertThat(unchangedPlans.violations()).isEmpty();
        assertThat(unchangedPlans.classes().get("belt").missed()).isPositive();
        assertThat(unchangedPlans.classes().get("belt").causes()).containsOnlyKeys("stalled_node");
        assertThat(unchangedPlans.classes().get("belt").floorMissed()).isZero();
    }

    @Test
    void replacesASlowCatalogLeader() {
        Report report = simulate(
                "adaptive",
                Map.of(
                        "duration_s", "16",
                        "cluster.cpu_limit.catalog", "0.5",
                        "faults", """
                                [{"kind": "slow_cpu", "target": {"role": "catalog", "pick": "leader"},
                                  "factor": 50, "at_s": 10, "for_s": 6}]"""));
        assertThat(report.ruleChanges().getLast().ackMs()).isLessThan(100);
    }

    @Test
    void answersNoMoreRowsThanCpuLimitsAllow() {
        Report report = simulate("adaptive", Map.of("cost.join_us", "20000", "faults", "[]"));
        double joinCapacity = 4 * 0.5 * (3 + 0.2) / 0.02;
        assertThat(report.classes().get("belt").rowsAnswered()).isBetween(1L, (long) joinCapacity);
        assertThat(report.classes().get("sweep").floorMissed()).isPositive();
        assertThat(report.violations()).isEmpty();
    }

    /** The role has one node, so no hedge avoids the stall. The run is long enough for about ten replies to stall. */
    @ParameterizedTest
    @CsvSource({"coordinator, 0.002", "catalog, 0.03"})
    void connectionStallDelaysOnlyAShareOfTheQueries(String role, String share) {
        String fault = """
                [{"kind": "connection_stall", "target": {"role": "%s"}, "share": %s, "delay_ms": 100, "at_s": 0}]
                """.formatted(role, share);
        var latency = simulate(
                        "static",
                        Map.of(
                                "faults",
                                fault,
                                "cluster.catalog",
                                "1",
                                "cluster.coordinators",
                                "1",
                                "duration_s",
                                "30"))
                .classes()
                .get("belt")
                .latencyMs();
        assertThat(latency.p50()).isLessThan(30);
        assertThat(latency.max()).isGreaterThan(100);
    }

    @Test
    void offersTheSameQueriesThroughAnyNumberOfClients() {
        Report pooled = simulate("adaptive", Map.of("clients.count", "1", "queries[1].per_rule_change", "3"));
        Report separate = simulate("adaptive", Map.of("clients.count", "50", "queries[1].per_rule_change", "3"));
        assertThat(separate.violations()).isEmpty();
        pooled.classes()
                .forEach((name, summary) ->
                        assertThat(separate.classes().get(name).queries()).isEqualTo(summary.queries()));
    }

    @Test
    void chargesPacketsToTheCpuLimit() {
        double limitSeconds = 2 * 0.01 * 3;
        Report unlimited = simulate("adaptive", Map.of());
        Report limited = simulate("adaptive", Map.of("cluster.cpu_limit.coordinator", "1", "faults", """
                [{"kind": "slow_cpu", "target": {"role": "coordinator"}, "factor": 100, "at_s": 0}]"""));
        assertThat(unlimited.cpuS().byRole().get("coordinator")).isGreaterThan(2 * limitSeconds);
        assertThat(limited.cpuS().byRole().get("coordinator")).isLessThan(1.5 * limitSeconds);
        assertThat(limited.classes().get("belt").missed()).isPositive();
    }

    @Test
    void scorerFaultsCostOnlyTheQueriesThatHoldAPoisonRow() {
        String faults = """
        [{"kind": "scorer_error", "target": {"role": "rule", "count": 2}, "at_s": 0.5, "for_s": 1},
         {"kind": "slow_instructions", "target": {"role": "rule", "count": 1}, "factor": 8, "at_s": 2}]
        """;
        Report report = simulate(
                "adaptive",
                Map.of(
                        "faults",
                        faults,
                        "cost.score_wait_us",
                        "800",
                        "cost.poison_rows",
                        "{\"every_s\": 0.75, \"block_s\": 10}"));

        assertThat(report.violations()).isEmpty();
        assertThat(report.classes().get("belt").missed()).isZero();
        assertThat(report.classes().get("sweep").missed()).isZero();
        assertThat(report.classes().get("poison_rows").errors()).containsOnlyKeys("SCORER_FAILED");
        assertThat(report.classes().get("poison_rows").missed()).isGreaterThanOrEqualTo(4);
        assertThat(report.counters()).containsKey("scorer_failures_total{cause=\"broken\"}");
    }

    @Test
    void refusesQueriesWithoutCatalogMajority() {
        Report report = simulate("adaptive", Map.of("faults[0].target", "{\"role\": \"catalog\", \"count\": 2}"));
        assertThat(report.classes().get("belt").missed()).isPositive();
        assertThat(report.violations()).isEmpty();
    }

    @Test
    void refusesRecallsWithoutCatalogMajority() {
        Workload workload = WorkloadParser.parse(WORKLOAD, Map.of("duration_s", "12", "faults", """
                [{"kind": "pause", "target": {"role": "catalog", "count": 2}, "at_s": 0.5, "for_s": 7}]"""));
        var simulation = new Simulation(new Scenario(workload, "adaptive", Map.of(), false));
        RecallDriver recalls = RecallDriver.start(simulation, workload.createRandom("recalls", 0));
        List<FaultMark> faults = simulation.runFaults(simulation.getCluster(), workload.getEndNanos());
        simulation.finishLoad();
        assertThat(simulation.createReport(faults, Map.of()).violations()).isEmpty();
        recalls.runFinalRecall();

        assertThat(simulation.checkRecalls(recalls, faults)).isEmpty();
        // The final recall was answered, which the checker must report if the outage had lasted.
        var endlessPause = new FaultMark(
                0, 0, "pause", 0.5, 1_000, false, faults.getFirst().nodes());
        assertThat(simulation.checkRecalls(recalls, List.of(endlessPause)))
                .anySatisfy(violation -> assertThat(violation).contains("P7", "recall"));
    }

    @Test
    void restartedCatalogMajorityAnswersWhileAReplicaStaysDead() {
        Report report = simulate("adaptive", Map.of("duration_s", "20", "report_windows", """
                [{"name": "restarted", "at_s": 12, "for_s": 7}]""", "faults", """
                [{"kind": "kill", "target": {"role": "catalog", "rack": 0}, "at_s": 0.5, "restart_after_s": 19, "disk": "keep"},
                 {"kind": "kill", "target": {"role": "catalog", "rack": 1}, "at_s": 3, "restart_after_s": 1, "disk": "keep"}]"""));
        assertThat(report.violations()).isEmpty();
        assertThat(report.classes().get("belt").causes()).containsKey("no_catalog_majority");
        assertThat(report.windows().get("restarted").classes().get("belt").missed())
                .isZero();
    }

    @Test
    void rejectsUnknownTuningParameter() {
        Workload workload = WorkloadParser.parse(WORKLOAD, Map.of());
        assertThatThrownBy(() -> new Scenario(workload, "adaptive", Map.of("tick", "1"), false))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("tick");
    }

    private static Report simulate(String policy, Map<String, String> overrides) {
        return Simulation.run(
                        new Scenario(WorkloadParser.parse(WORKLOAD, overrides), policy, Map.of(), true), overrides)
                .report();
    }

    private static String describeRandomFaultRuns() {
        return IntStream.rangeClosed(1, 4)
                .mapToObj(seed -> RandomFaultRun.run(seed).report())
                .map(report -> report.cpuS() + " " + report.counters() + " "
                        + report.series().rackCores())
                .collect(Collectors.joining());
    }
}
