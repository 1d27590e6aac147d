package io.shunt.workload.report;

import static io.shunt.workload.TestWorkloads.MILLISECOND;
import static io.shunt.workload.TestWorkloads.SECOND;
import static io.shunt.workload.TestWorkloads.createGenerator;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.shunt.api.ErrorCode;
import io.shunt.api.Scan;
import io.shunt.checker.ClientClocks;
import io.shunt.workload.TestHistories;
import io.shunt.workload.fault.FaultMark;
import io.shunt.workload.generator.Query;
import io.shunt.workload.generator.ScanGenerator;
import io.shunt.workload.history.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

class ReportBuilderTest {
    private static final long DEADLINE_NANOS = 100 * MILLISECOND;

    private final ScanGenerator generator =
            createGenerator("report_windows=[{'name': 'late', 'at_s': 10, 'for_s': 50}]");
    private final TestHistories load = new TestHistories(generator);
    private final TestHistories control = new TestHistories(generator);
    private final TestHistories remoteLoad = new TestHistories(generator);

    @BeforeEach
    void publishCatalog() {
        control.addEvent(new Event.ChangeSent(-4 * SECOND, 0));
        control.addEvent(new Event.ChangeAcknowledged(-3 * SECOND, 0, 1));
    }

    @Test
    void classifiesEachMissAndIgnoresWarmUp() {
        load.addFailure(createScreen(-1_000), MILLISECOND, ErrorCode.OVERLOADED);
        answerScreen(1_000, 10, true);
        answerScreen(1_100, 10, false);
        answerScreen(1_200, 101, true);
        load.addFailure(createScreen(1_300), MILLISECOND, ErrorCode.OVERLOADED);
        load.addFailure(createScreen(12_000), 125 * MILLISECOND, ErrorCode.DEADLINE_EXCEEDED);
        answerScreen(12_100, 10, true);
        answerScreen(12_200, 10, true);
        answerScreen(12_300, 10, true);

        Report report = buildReport(List.of());

        assertThat(report.violations()).isEmpty();
        Report.ClassSummary belt = report.classes().get("belt");
        assertThat(List.of(belt.queries(), belt.missed(), belt.refused(), belt.timedOut(), belt.late()))
                .containsExactly(8L, 3L, 1L, 1L, 1L);
        assertThat(List.of(belt.rowsOffered(), belt.rowsAnswered())).containsExactly(16L, 10L);
        assertThat(List.of(belt.missRate(), belt.worstSecondMissRate())).containsExactly(0.375, 0.5);
        assertThat(belt.latencyMs().max()).isCloseTo(125, within(0.2));
        assertThat(report.windows().get("late").classes().get("belt").missRate())
                .isEqualTo(0.25);
        assertThat(report.promptErrorRate()).isEqualTo(1.0 / 3);
        assertThat(report.unconfirmedStoreRate()).isEqualTo(1.0 / 6);
        assertThat(report.misses())
                .extracting(Report.Miss::code)
                .containsExactly("LATE", "OVERLOADED", "DEADLINE_EXCEEDED");
    }

    @Test
    void dividesStandInTimeByTheCostOfOfferedRowsIncludingThoseOfAMissedSweep(@TempDir Path directory)
            throws IOException {
        answerScreen(1_000, 10, true);
        answerScreen(11_000, 10, true);
        load.addFailure(createSweep(1, 11_500, 10_500, 11_500), MILLISECOND, ErrorCode.OVERLOADED);
        var fault = new FaultMark(0, 0, "pause", 11, 12, false, List.of("rule-1"));
        Map<Long, Map<String, Double>> samples =
                Map.of(0L, createSample(1), 10 * SECOND, createSample(1.5), 20 * SECOND, createSample(3.25));
        var host = new Measurements(
                samples,
                Map.of("rule", 2.0),
                List.of(List.of(0.5)),
                Map.of(),
                0,
                0,
                List.of(),
                List.of(fault),
                List.of());

        Report report = host.merge(host).completeReport(generator.getWorkload(), buildReport(List.of()));

        assertThat(report.classes().get("sweep").rowsOffered()).isEqualTo(2);
        assertThat(report.workRatio()).isCloseTo(1.5, within(1e-9));
        assertThat(report.windows().get("late").workRatio()).isCloseTo(1.75, within(1e-9));
        assertThat(report.cpuS().total()).isEqualTo(4);
        assertThat(report.misses().getFirst().faults())
                .singleElement()
                .asString()
                .startsWith("pause rule-1");
        Json.write(directory.resolve("report.json"), report);
        assertThat(Json.read(directory.resolve("report.json"), Report.class)).isEqualTo(report);
    }

    @Test
    void findsAConfirmedScanThatASweepOmits() {
        answerScreen(1_000, 10, true);
        load.addAnswer(createSweep(1, 2_000, 0, 2_000), MILLISECOND, List.of(), false);
        assertThat(buildReport(List.of()).violations()).isNotEmpty().allMatch(violation -> violation.startsWith("P8"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void requiresARecentScanOfTheSameHostAndOtherwiseWarns(boolean isSameHost) {
        answerScreen(1_000, 10, true);
        (isSameHost ? load : remoteLoad).addAnswer(createSweep(1, 1_020, 945, 1_020), MILLISECOND, List.of(), false);

        Report report = buildReport(List.of());

        assertThat(report.violations()).hasSize(isSameHost ? 1 : 0);
        assertThat(report.checked().requiredShare()).isEqualTo(isSameHost ? 1.0 : 0.0);
        assertThat(report.warnings())
                .hasSize(isSameHost ? 0 : 1)
                .allMatch(warning -> warning.contains("has not checked the completeness"));
    }

    @Test
    void countsALaggedSweepAsOfferedWorkButInNoClass() {
        List<Scan> scans = answerScreen(1_000, 10, true);
        control.addAnswer(createSweep(Query.NO_CLASS, 5_000, 0, 2_000), MILLISECOND, scans, false);
        control.addFailure(createSweep(Query.NO_CLASS, 6_000, 100, 200), MILLISECOND, ErrorCode.OVERLOADED);

        Report report = buildReport(List.of());

        assertThat(report.violations()).isEmpty();
        assertThat(report.misses()).isEmpty();
        assertThat(report.classes().get("sweep").queries()).isZero();
        assertThat(report.checked().laggedRows()).isEqualTo(2);
        assertThat(report.cpuS().offered()).isCloseTo(4 * 500e-6, within(1e-9));
    }

    @Test
    void findsStandInsThatBurnedLessThanTheAnsweredRowsCost() {
        answerScreen(2_000, 10, true);
        var host = new Measurements(
                Map.of(20 * SECOND, createSample(0.8)),
                Map.of(),
                List.of(),
                Map.of(),
                0,
                0,
                List.of(),
                List.of(),
                List.of());

        Report report = host.completeReport(generator.getWorkload(), buildReport(List.of()));

        assertThat(report.violations()).singleElement().asString().startsWith("work");
        assertThat(report.checked().violations()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void findsAnOldScanThatTheAuditOmits(boolean isListed) {
        List<Scan> scans = answerScreen(1_000, 10, false);
        load.addEvent(new Event.StoreConfirmed(2 * SECOND, 0));
        control.addAnswer(
                createSweep(Query.NO_CLASS, 90_000, 0, 2_000), MILLISECOND, isListed ? scans : List.of(), false);
        assertThat(buildReport(List.of()).violations().isEmpty()).isEqualTo(isListed);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void findsAResultWithoutACatalogMajority(int pausedCount) {
        answerScreen(1_500, 10, true);
        var pause = new FaultMark(
                0, 0, "pause", 1, 2, false, List.of("catalog-0", "catalog-1").subList(0, pausedCount));
        assertThat(buildReport(List.of(pause)).violations())
                .hasSize(pausedCount - 1)
                .allMatch(violation -> violation.startsWith("P7"));
    }

    @Test
    void derivesTheHitRatesFromTheBurnedCpuTime() {
        Report report = reportRepeatedRows(true, 0.2, 1.6);

        assertThat(report.violations()).isEmpty();
        assertThat(report.settings()).containsEntry("reuse", "on");
        assertThat(report.reuse().scoreHitRate()).isCloseTo(0.75, within(1e-9));
        assertThat(report.reuse().verdictHitRate()).isCloseTo(0.5, within(1e-9));
    }

    @ParameterizedTest
    @CsvSource({"false, 0.2, 1.6, stand-ins", "true, 0.1, 3.2, scorers", "true, 0.8, 0.6, joins"})
    void findsAStageThatBurnedLessThanItsMinimum(
            boolean reusesResults, double scoreMillis, double joinMillis, String operators) {
        assertThat(reportRepeatedRows(reusesResults, scoreMillis, joinMillis).violations())
                .singleElement()
                .asString()
                .startsWith("work: the " + operators);
    }

    @Test
    void readsAReportOfFormat2(@TempDir Path directory) throws IOException {
        Report report = buildReport(List.of());
        Path file = directory.resolve("report.json");
        Json.write(file, report);
        ObjectNode json = (ObjectNode) JsonMapper.shared().readTree(file);
        Files.writeString(file, json.put("format_version", 2).without("reuse").toString());

        assertThat(Json.read(file, Report.class)).isEqualTo(report);
    }

    @Test
    void countsAQueryWithoutAnOutcomeAsAMissAndWarnsOfSendLag() {
        load.addEvent(new Event.QuerySent(SECOND + 11 * MILLISECOND, 0, createScreen(1_000)));
        Report report = buildReport(List.of());
        assertThat(report.classes().get("belt").missed()).isEqualTo(1);
        assertThat(report.violations()).singleElement().asString().startsWith("P6");
        assertThat(report.warnings()).anyMatch(warning -> warning.contains("the load generator's lag"));
    }

    private List<Scan> answerScreen(long atMillis, long latencyMillis, boolean isStored) {
        Query.Screen screen = createScreen(atMillis);
        load.addAnswer(screen, latencyMillis * MILLISECOND, screen.createScans(generator), isStored);
        return screen.createScans(generator);
    }

    private Query.Screen createScreen(long atMillis) {
        long timeNanos = atMillis * MILLISECOND;
        return new Query.Screen(0, timeNanos, DEADLINE_NANOS, generator.getScanId(0, timeNanos), 2, false);
    }

    private static Query.Sweep createSweep(int classIndex, long atMillis, long fromMillis, long toMillis) {
        return new Query.Sweep(
                classIndex,
                atMillis * MILLISECOND,
                DEADLINE_NANOS,
                fromMillis * MILLISECOND,
                toMillis * MILLISECOND,
                BitSet.valueOf(new long[] {1}),
                null);
    }

    private static Map<String, Double> createSample(double standInMillis) {
        return Map.of("stand_in_cpu_nanos_total", standInMillis * 1e6);
    }

    private Report buildReport(List<FaultMark> faults) {
        return buildReport(faults, /* reusesResults= */ false);
    }

    /** Returns the report of a screen and three sweeps of the same two rows, which cost 0.2 ms to score and 0.8 ms to join. */
    private Report reportRepeatedRows(boolean reusesResults, double scoreMillis, double joinMillis) {
        List<Scan> scans = answerScreen(2_000, 10, true);
        for (int index = 0; index < 3; index++) {
            load.addAnswer(createSweep(1, 3_000 + index, 1_500, 2_500), MILLISECOND, scans, false);
        }
        Map<String, Double> counters = Map.of(
                "stand_in_cpu_nanos_total",
                (scoreMillis + joinMillis) * 1e6,
                "stand_in_score_cpu_nanos_total",
                scoreMillis * 1e6);
        return new Measurements(
                        Map.of(20 * SECOND, counters),
                        Map.of(),
                        List.of(),
                        Map.of(),
                        0,
                        0,
                        List.of(),
                        List.of(),
                        List.of())
                .completeReport(generator.getWorkload(), buildReport(List.of(), reusesResults));
    }

    private Report buildReport(List<FaultMark> faults, boolean reusesResults) {
        var clocks = new ClientClocks(clientId -> clientId / 2, Duration.ofMillis(100));
        var tolerances = new ReportBuilder.Tolerances(clocks, Duration.ZERO, Duration.ofMillis(50));
        return new ReportBuilder(
                        generator,
                        control.getEvents().iterator(),
                        List.of(
                                load.getEvents().iterator(),
                                remoteLoad.getEvents().iterator()),
                        faults,
                        tolerances,
                        reusesResults)
                .build("adaptive", Map.of());
    }
}
