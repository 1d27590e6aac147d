package io.shunt.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Explanation;
import io.shunt.api.Explanation.Attempt;
import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadParser;
import io.shunt.workload.report.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Scheduling as reports and {@code explain} show it. journal/decisions/scheduler-tests.md has the mutation that fails each test. */
class SchedulerBehaviorTest {
    private static final String WORKLOAD = """
            {"name": "test", "seed": 1, "warmup_s": 3, "duration_s": 8,
             "cluster": {"intake": 4, "rule": 8, "coordinators": 1, "catalog": 1, "racks": 4,
                         "cpu_limit": {"rule": 0.5, "mixed": 1}},
             "scans": {"rate_per_s": 20},
             "rules": {"count": 10},
             "queries": [{"class": "belt", "type": "screen", "deadline_ms": 200},
                         {"class": "sweep", "type": "sweep", "window_ms": 250, "lag_ms": 200, "deadline_ms": 1000}]}
            """;
    /** The scheduler learns the costs during warm-up, and then sees only scripted queries. */
    private static final String IDLE_AFTER_WARM_UP = "scans.bursts=[{\"at_s\": 0, \"for_s\": 8, \"factor\": 0}]";

    private static final List<Integer> SCRIPTED_TIMES_MILLIS =
            IntStream.range(1, 16).mapToObj(index -> 500 * index).toList();
    private static final Duration LONG_DEADLINE = Duration.ofSeconds(1);

    @Test
    void refusesExcessScreensSoThatTheOthersFinish() {
        Report report = simulate("cluster.rule=4", "cost.join_us=5000", "scans.rate_per_s=800");

        double capacityRowCount = 4 * 0.5 * 8 / 0.005;
        Report.ClassSummary belt = report.classes().get("belt");
        assertThat(belt.rowsAnswered() / capacityRowCount).isGreaterThan(0.7);
        assertThat(belt.timedOut()).isLessThan(belt.refused() / 5);
    }

    @Test
    void timeInABacklogDoesNotSendRowsToAWorkerThatIsTooDistant() {
        Report report = simulate(
                "cost.join_us=1000",
                "scans.rate_per_s=700",
                "queries[1].rate_per_s=70",
                "queries[1].window_ms=50",
                "queries[1].deadline_ms=400",
                """
                faults=[{"kind": "delay", "target": {"role": "rule", "rack": 1}, "delay_ms": 200, "at_s": 0, "for_s": 8}]\
                """);

        Report.ClassSummary sweeps = report.classes().get("sweep");
        assertThat(sweeps.refused()).isPositive();
        assertThat(sweeps.timedOut()).isLessThan(sweeps.refused() / 5);
    }

    @Test
    void coordinatorsWithTheSameViewDoNotAllChooseTheFastestWorker() {
        var run = new ScriptedRun(createWorkload(
                "cluster.intake=48",
                "cluster.coordinators=12",
                "cluster.rule=23",
                "cluster.mixed=1",
                "cost.join_us=20000",
                "scans.rate_per_s=300",
                IDLE_AFTER_WARM_UP));
        List<CompletableFuture<Explanation>> screens = new ArrayList<>();
        for (int timeMillis : SCRIPTED_TIMES_MILLIS) {
            for (int stationIndex = 0; stationIndex < 48; stationIndex += 24) {
                screens.add(run.scheduleScreen(timeMillis, stationIndex, 1, 1, LONG_DEADLINE));
            }
        }
        run.runToEnd();

        assertThat(screens)
                .filteredOn(screen -> findJoinWorker(screen).equals("mixed-0"))
                .hasSizeLessThan(screens.size() / 3);
    }

    @Test
    void screenAvoidsTheWorkerThatRunsASweep() {
        var run = new ScriptedRun(
                createWorkload("cluster.rule=3", "cluster.cpu_limit.rule=1", "cost.join_us=30000", IDLE_AFTER_WARM_UP));
        var _ = run.scheduleScreen(0, 0, 1, 1, LONG_DEADLINE);
        var sweeps = SCRIPTED_TIMES_MILLIS.stream()
                .map(timeMillis -> run.scheduleSweep(timeMillis, 0, LONG_DEADLINE))
                .toList();
        var screens = SCRIPTED_TIMES_MILLIS.stream()
                .map(timeMillis -> run.scheduleScreen(timeMillis + 10, 0, 1, 1, LONG_DEADLINE))
                .toList();
        run.runToEnd();

        assertThat(screens)
                .zipSatisfy(
                        sweeps,
                        (screen, sweep) -> assertThat(findJoinWorker(screen)).isNotEqualTo(findJoinWorker(sweep)));
    }

    @Test
    void originalAttemptCanWinAgainstItsDuplicate() {
        // The row takes 39 ms on any worker, so the attempt that started first finishes first.
        List<Explanation> screens = explainCostlyScreens(3_000, 1, 13, Duration.ofMillis(55));

        assertThat(screens)
                .filteredOn(SchedulerBehaviorTest::isWonByReplacedAttempt)
                .hasSizeGreaterThan(SCRIPTED_TIMES_MILLIS.size() / 3);
    }

    @Test
    void plansTheRowsOfAStalledAttemptAsCostlier() {
        List<Explanation> screens = explainCostlyScreens(300, 3, 100, Duration.ofMillis(130));

        assertThat(screens)
                .filteredOn(SchedulerBehaviorTest::isReplannedAsCostlier)
                .hasSizeGreaterThan(SCRIPTED_TIMES_MILLIS.size() / 4);
    }

    @Test
    void leavesSweepsInTheirQueuesWhenAllWorkersAreBusy() {
        long replanCount = 0;
        long sweepCount = 0;
        // Replans come in bursts, so one seed varies too much.
        for (int seed = 1; seed <= 5; seed++) {
            Report report = simulate(
                    "seed=" + seed,
                    "cost.join_us=1000",
                    "cost.heavy_row_share=0.05",
                    "cost.heavy_row_factor=8",
                    "scans.rate_per_s=850",
                    "queries[0].scans_per_query=4",
                    "queries[1].rate_per_s=10");
            replanCount += report.replans();
            sweepCount += report.classes().get("sweep").queries();
        }

        assertThat(replanCount).isLessThan(3 * sweepCount);
    }

    /** Returns whether an attempt without a reply was replaced by one with fewer rows, or twice the estimate. */
    private static boolean isReplannedAsCostlier(Explanation screen) {
        Attempt original = screen.attempts().getFirst();
        return screen.attempts().stream()
                .filter(attempt -> attempt.revision() > 0
                        && (original.firstReplyMs() < 0 || attempt.startMs() < original.firstReplyMs()))
                .limit(1)
                .anyMatch(replacement -> replacement.rowCount() < original.rowCount()
                        || replacement.estimatedCpuMs() > 2 * original.estimatedCpuMs());
    }

    /** Screens rows whose cost the scheduler underestimates by {@code costFactor}, and returns the answered screens. */
    private static List<Explanation> explainCostlyScreens(
            int joinMicros, int scanCount, double costFactor, Duration deadline) {
        var run = new ScriptedRun(
                createWorkload("cost.join_us=" + joinMicros, "scans.rate_per_s=200", "cluster.cpu_limit.rule=2"));
        var screens = SCRIPTED_TIMES_MILLIS.stream()
                .map(timeMillis -> run.scheduleScreen(timeMillis, 0, scanCount, costFactor, deadline))
                .toList();
        run.runToEnd();
        return screens.stream()
                .filter(screen -> !screen.isCompletedExceptionally())
                .map(CompletableFuture::resultNow)
                .toList();
    }

    private static boolean isWonByReplacedAttempt(Explanation screen) {
        Attempt original = screen.attempts().getFirst();
        return original.committedRowCount() > 0
                && screen.revisions().stream()
                        .anyMatch(revision -> revision.replacedAttempts().contains(original.id())
                                && original.endMs() > revision.atMs());
    }

    private static String findJoinWorker(CompletableFuture<Explanation> query) {
        return query.resultNow().attempts().stream()
                .filter(attempt -> attempt.operator().endsWith("join"))
                .findFirst()
                .orElseThrow()
                .node();
    }

    private static Report simulate(String... overrides) {
        var scenario = new Scenario(createWorkload(overrides), "adaptive", Map.of(), /* checksInvariants= */ false);
        return Simulation.run(scenario, Map.of()).report();
    }

    /** Each override is {@code path=value}. */
    private static Workload createWorkload(String... overrides) {
        return WorkloadParser.parse(
                WORKLOAD,
                Stream.of(overrides)
                        .map(override -> override.split("=", 2))
                        .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1])));
    }
}
