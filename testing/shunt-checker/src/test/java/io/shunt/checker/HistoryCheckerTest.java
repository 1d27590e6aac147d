package io.shunt.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.FailedRow;
import io.shunt.api.OnScoreError;
import io.shunt.api.QueryResult;
import io.shunt.api.RecallRequest;
import io.shunt.api.ResultRow;
import io.shunt.api.RowKey;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.RuleSet;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.SweepRequest;
import io.shunt.api.Verdict;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scripted histories at the boundary between legal and illegal. Times are nanoseconds. Each host has two clients. */
class HistoryCheckerTest {
    private static final Duration DEADLINE = Duration.ofNanos(100);
    private static final Scan SCAN = createScan("GB");
    private static final SweepRequest SWEEP =
            new SweepRequest(Instant.EPOCH, Instant.EPOCH.plusSeconds(1), null, null, true, DEADLINE, false);

    private final FakeEngine engine = new FakeEngine(FakeEngine.Defect.NONE);
    private boolean ordersDeliveries = true;
    private final List<ChangeRecord> changes = new ArrayList<>();
    private final List<CatalogOutage> outages = new ArrayList<>();

    @BeforeEach
    void publishFirstVersion() {
        publish(createChange("first", "NO"), 0, 1);
    }

    @ParameterizedTest
    @CsvSource({"1, 20, false", "1, 21, true", "2, 25, false", "2, 26, true"})
    void requiresAcknowledgedVersionAtOnceOnlyOnTheSameHost(int clientId, long start, boolean isViolation) {
        QueryResult staleResult = engine.screen(List.of(SCAN));
        publish(createChange("second", "GB"), 10, 20);
        HistoryChecker checker = createChecker(5);
        startScreen(checker, clientId, start, SCAN).complete(30, staleResult);
        assertThat(getViolatedPromises(checker)).isEqualTo(isViolation ? List.of(Promise.P3) : List.of());
    }

    @ParameterizedTest
    @CsvSource({"0, true, true", "1, true, false", "0, false, false"})
    void requiresVersionOrderOfOverlappingQueriesOnlyWithinOneClient(
            int secondClientId, boolean isJavaClient, boolean isViolation) {
        ordersDeliveries = isJavaClient;
        QueryResult olderResult = engine.screen(List.of(SCAN));
        publish(createChange("second", "GB"), 10, 90);
        HistoryChecker checker = createChecker(0);
        PendingQuery older = startScreen(checker, 0, 20, SCAN);
        startScreen(checker, secondClientId, 21, SCAN).complete(30, engine.screen(List.of(SCAN)));
        older.complete(40, olderResult);
        assertThat(getViolatedPromises(checker)).isEqualTo(isViolation ? List.of(Promise.P4) : List.of());
    }

    @ParameterizedTest
    @CsvSource({"3, 30, false", "3, 31, true", "1, 35, false", "1, 36, true"})
    void requiresReturnedVersionAtOnceOnlyOnTheSameHost(int clientId, long start, boolean isViolation) {
        QueryResult staleResult = engine.screen(List.of(SCAN));
        publish(createChange("second", "GB"), 10, 90);
        HistoryChecker checker = createChecker(5);
        startScreen(checker, 2, 20, SCAN).complete(30, engine.screen(List.of(SCAN)));
        startScreen(checker, clientId, start, SCAN).complete(40, staleResult);
        assertThat(getViolatedPromises(checker)).isEqualTo(isViolation ? List.of(Promise.P4) : List.of());
    }

    @Test
    void reportsEmptyCatalogAfterAcknowledgement() {
        HistoryChecker checker = createChecker(0);
        startScreen(checker, 0, 10, SCAN).fail(20, ErrorCode.NO_RULE_VERSION);
        assertThat(getViolatedPromises(checker)).containsExactly(Promise.P3);
    }

    @Test
    void acceptsEitherChangeWithUnknownOutcomeButNotBothAsOneVersion() {
        RuleChange lostChange = createChange("lost", "GB");
        RuleChange appliedChange = createChange("applied", "GB");
        changes.add(new ChangeRecord(lostChange, 2, 0, ChangeRecord.UNKNOWN_VERSION));
        changes.add(new ChangeRecord(appliedChange, 3, 0, ChangeRecord.UNKNOWN_VERSION));
        FakeEngine divergedEngine = new FakeEngine(FakeEngine.Defect.NONE);
        divergedEngine.propose(changes.getFirst().change());
        divergedEngine.propose(lostChange);
        divergedEngine.activate();
        engine.propose(appliedChange);
        engine.activate();

        HistoryChecker checker = createChecker(0);
        startScreen(checker, 0, 10, SCAN).complete(11, engine.screen(List.of(SCAN)));
        assertThat(getViolatedPromises(checker)).isEmpty();
        checker = createChecker(0);
        startScreen(checker, 0, 10, SCAN).complete(11, engine.screen(List.of(SCAN)));
        startScreen(checker, 0, 12, SCAN).complete(13, divergedEngine.screen(List.of(SCAN)));
        assertThat(getViolatedPromises(checker)).containsExactly(Promise.P1);
    }

    /** Version 2 adds the rule, the catalog makes version 3, and version 4 adds another rule. */
    @ParameterizedTest
    @CsvSource({
        "2, CLEAR, false",
        "2, BLOCK, true",
        "3, BLOCK, false",
        "3, CLEAR, true",
        "4, BLOCK, false",
        "4, CLEAR, true"
    })
    void judgesEachRuleVersionWithItsOwnMatchingVersion(long version, Verdict verdict, boolean isViolation) {
        Conditions conditions =
                Conditions.builder().party("Quorvane International").build();
        publish(RuleChange.of(List.of(new Rule("name", Action.BLOCK, "", conditions)), List.of()), 2, 3);
        changes.add(ChangeRecord.ofMatcherUpgrade(4));
        changes.add(new ChangeRecord(createChange("later", "FR"), 5, 90, 4));
        Scan scan = Scan.builder("intake-0", "1", Instant.EPOCH, "P")
                .shipper("Quorvane A. International")
                .origin("GB")
                .build();
        QueryResult template = engine.screen(List.of(scan));
        ResultRow row = template.rows().getFirst();
        List<String> ruleIds = verdict == Verdict.BLOCK ? List.of("name") : List.of();
        var result = new QueryResult(
                "query",
                version,
                1,
                0,
                Map.of(verdict, 1L),
                Map.of("name", (long) ruleIds.size()),
                List.of(new ResultRow(
                        row.rowKey(), row.station(), row.id(), row.parcel(), verdict, ruleIds, row.scores())),
                null,
                template.scorerDigest(),
                List.of());

        HistoryChecker checker = createChecker(0);
        startScreen(checker, 0, 10, scan).complete(11, result);

        assertThat(getViolatedPromises(checker)).isEqualTo(isViolation ? List.of(Promise.P1) : List.of());
    }

    @Test
    void reportsRuleReadThatLacksAcknowledgedRule() {
        publish(createChange("second", "GB"), 10, 20);
        List<Rule> rules = changes.stream()
                .map(record -> record.change().upsert().getFirst())
                .toList();
        HistoryChecker checker = createChecker(0);
        checker.recordRuleRead(30, 31, new RuleSet(2, rules));
        checker.recordRuleRead(40, 41, new RuleSet(2, rules.subList(1, 2)));
        assertThat(getViolatedPromises(checker)).containsExactly(Promise.P2);
    }

    @Test
    void reportsLateMissingAndRepeatedOutcomes() {
        HistoryChecker checker = createChecker(0);
        PendingQuery repeated = startScreen(checker, 0, 10, SCAN);
        PendingQuery late = startScreen(checker, 0, 10, SCAN);
        startScreen(checker, 0, 10, SCAN);
        repeated.fail(110, ErrorCode.DEADLINE_EXCEEDED);
        repeated.complete(110, engine.screen(List.of(SCAN)));
        late.complete(111, engine.screen(List.of(SCAN)));
        assertThat(getViolatedPromises(checker)).containsExactly(Promise.P6, Promise.P6, Promise.P6);
    }

    @Test
    void reportsResultAndAcknowledgementWithinCatalogOutage() {
        outages.add(new CatalogOutage(10, 90));
        HistoryChecker checker = createChecker(0);
        startScreen(checker, 0, 9, SCAN).complete(20, engine.screen(List.of(SCAN)));
        startScreen(checker, 0, 30, SCAN).fail(40, ErrorCode.CATALOG_UNAVAILABLE);
        startScreen(checker, 0, 50, SCAN).complete(60, engine.screen(List.of(SCAN)));
        assertThat(getViolatedPromises(checker)).containsExactly(Promise.P7);
        publish(createChange("second", "GB"), 70, 80);
        assertThat(getViolatedPromises(createChecker(0))).containsExactly(Promise.P7);
    }

    @ParameterizedTest
    @CsvSource({
        "CATALOG_UNAVAILABLE, 30, 0",
        "INPUT_UNAVAILABLE,   30, 0",
        "DEADLINE_EXCEEDED,   30, 0",
        "OUTCOME_UNKNOWN,     30, 0",
        "OVERLOADED,          30, 1",
        "SCORER_FAILED,       30, 1",
        "OVERLOADED,           9, 0"
    })
    void reportsErrorOtherThan503Or504WithinCatalogOutage(ErrorCode code, long startNanos, int violationCount) {
        outages.add(new CatalogOutage(10, 90));
        HistoryChecker checker = createChecker(0);

        startScreen(checker, 0, startNanos, SCAN).fail(40, code);

        assertThat(getViolatedPromises(checker)).isEqualTo(Collections.nCopies(violationCount, Promise.P7));
    }

    @ParameterizedTest
    @CsvSource({"1, 29, true", "1, 30, false", "2, 24, true", "2, 25, false"})
    void requiresRowOnlyIfConfirmedBeforeSweepStarts(int storingClientId, long confirmed, boolean isViolation) {
        HistoryChecker checker = createChecker(5);
        checker.startStore(storingClientId, 10, List.of(SCAN)).confirm(confirmed);
        checker.startSweep(0, 30, SWEEP).complete(40, engine.sweep(SWEEP));
        assertThat(getViolatedPromises(checker)).isEqualTo(isViolation ? List.of(Promise.P8) : List.of());
        assertThat(checker.finish().sweepCoverage()).isEqualTo(new SweepCoverage(1, isViolation ? 1 : 0));
    }

    @ParameterizedTest
    @CsvSource({"45, false", "46, true"})
    void allowsUnconfirmedRowOnlyIfSentBeforeSweepEnds(long sent, boolean isViolation) {
        engine.screen(List.of(SCAN));
        HistoryChecker checker = createChecker(5);
        checker.startSweep(0, 30, SWEEP).complete(40, engine.sweep(SWEEP));
        checker.startStore(2, sent, List.of(SCAN));
        assertThat(getViolatedPromises(checker)).isEqualTo(isViolation ? List.of(Promise.P5) : List.of());
    }

    @Test
    void distinguishesRowsWithEqualIdAndParcel() {
        Scan flaggedScan = createScan("NO");
        engine.screen(List.of(flaggedScan));
        QueryResult oneRow = engine.sweep(SWEEP);
        engine.screen(List.of(SCAN));
        HistoryChecker checker = createChecker(0);
        checker.startStore(0, 10, List.of(SCAN, flaggedScan)).confirm(11);
        checker.startSweep(0, 20, SWEEP).complete(21, engine.sweep(SWEEP));
        checker.startSweep(0, 30, SWEEP).complete(31, oneRow);
        assertThat(getViolatedPromises(checker)).containsExactly(Promise.P8);
    }

    @Test
    void reportsASecondScorerDigest() {
        HistoryChecker checker = createChecker(0);
        for (String digest : List.of("a", "a", "b")) {
            checker.startSweep(0, 10, SWEEP).complete(10, createResultWithoutVerdicts(digest.repeat(16)));
        }
        assertThat(getViolatedPromises(checker)).containsExactly(Promise.P1);
    }

    @ParameterizedTest
    @CsvSource({"b, 0", "c, 1"})
    void allowsOneFurtherScorerDigestForEachActivation(String lastDigest, int expectedViolationCount) {
        HistoryChecker checker = createChecker(0);
        checker.expectScorerActivations(1);
        for (String digest : List.of("a", "b", "a", lastDigest)) {
            checker.startSweep(0, 10, SWEEP).complete(10, createResultWithoutVerdicts(digest.repeat(16)));
        }
        assertThat(getViolatedPromises(checker)).hasSize(expectedViolationCount);
    }

    @ParameterizedTest
    @CsvSource({"LIST, LF1, ", "FAIL, LF1, P6", "LIST, LF2, P5"})
    void acceptsAFailedRowOnlyOnRequestAndOnlyIfItWasSent(OnScoreError onScoreError, String parcel, Promise expected) {
        HistoryChecker checker = createChecker(0);
        checker.startScreen(0, 10, new ScreenRequest(List.of(SCAN), DEADLINE, false, onScoreError))
                .complete(20, createResultWithoutVerdicts(FakeEngine.SCORER_DIGEST, parcel));
        assertThat(getViolatedPromises(checker))
                .isEqualTo(Stream.ofNullable(expected).toList());
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void countsAFailedRowOfASweepOnce(boolean includeAll) {
        var sweep = new SweepRequest(
                SWEEP.from(), SWEEP.to(), null, null, includeAll, DEADLINE, false, false, OnScoreError.LIST);
        HistoryChecker checker = createChecker(0);
        checker.startStore(0, 10, List.of(SCAN)).confirm(11);
        checker.startSweep(0, 20, sweep).complete(21, createResultWithoutVerdicts(FakeEngine.SCORER_DIGEST, "LF1"));
        checker.startSweep(0, 30, sweep)
                .complete(31, createResultWithoutVerdicts(FakeEngine.SCORER_DIGEST, "LF1", "LF1"));
        checker.startSweep(0, 40, sweep).complete(41, createResultWithoutVerdicts(FakeEngine.SCORER_DIGEST));
        assertThat(getViolatedPromises(checker)).containsExactly(Promise.P5, Promise.P8);
    }

    /** Version 2 blocks the scan, version 3 does not, and version 4 does again. */
    @ParameterizedTest
    @CsvSource({
        "1, 1, CLEAR, ",
        "1, 1, BLOCK, P1",
        "2, 1, BLOCK, ",
        "2, 0, , P8",
        "4, 1, , ",
        "4, 0, , P8",
        "4, 2, , P5"
    })
    void comparesARecallWithEveryVersionSince(
            long sinceVersion, long rowCount, Verdict previousVerdict, Promise expected) {
        publish(createChange("second", "GB"), 2, 3);
        publish(createChange("second", "SE"), 4, 5);
        publish(createChange("second", "GB"), 6, 7);
        List<ResultRow> rows = engine.screen(List.of(SCAN)).rows().stream()
                .filter(_ -> previousVerdict != null)
                .map(row -> new ResultRow(
                        row.rowKey(),
                        row.station(),
                        row.id(),
                        row.parcel(),
                        row.verdict(),
                        row.ruleIds(),
                        row.scores(),
                        null,
                        previousVerdict))
                .toList();
        HistoryChecker checker = createChecker(0);
        checker.startStore(0, 10, List.of(SCAN)).confirm(11);
        checker.startRecall(0, 20, new RecallRequest(sinceVersion, DEADLINE))
                .complete(
                        21,
                        new QueryResult(
                                "query",
                                4,
                                rowCount,
                                0,
                                Map.of(),
                                Map.of(),
                                rows,
                                null,
                                FakeEngine.SCORER_DIGEST,
                                List.of()));

        assertThat(getViolatedPromises(checker))
                .isEqualTo(Stream.ofNullable(expected).toList());
    }

    @Test
    void refusesSweepOfRowsPastLookback() {
        HistoryChecker checker = createChecker(0);
        checker.startStore(0, 10, Collections.nCopies(50_000, SCAN));
        checker.startSweep(0, 2_000, SWEEP).complete(2_001, engine.sweep(SWEEP));
        assertThatThrownBy(checker::finish).hasMessageContaining("past the lookback");
    }

    private static QueryResult createResultWithoutVerdicts(String scorerDigest, String... failedParcels) {
        List<FailedRow> rows = Stream.of(failedParcels)
                .map(parcel -> new FailedRow(new RowKey(1, 2), "intake-0", "1", parcel, "risk", "timeout"))
                .toList();
        return new QueryResult("query", 1, rows.size(), 0, Map.of(), Map.of(), List.of(), null, scorerDigest, rows);
    }

    private void publish(RuleChange change, long startNanos, long endNanos) {
        engine.propose(change);
        changes.add(new ChangeRecord(change, startNanos, endNanos, engine.activate()));
    }

    private HistoryChecker createChecker(long uncertaintyNanos) {
        var settings = new CheckerSettings(
                Map.of("risk", StandInScore.forName("risk")),
                new ClientClocks(clientId -> clientId / 2, Duration.ofNanos(uncertaintyNanos)),
                Duration.ofNanos(1_000),
                Duration.ZERO,
                ordersDeliveries);
        return new HistoryChecker(settings, changes, outages);
    }

    private static PendingQuery startScreen(HistoryChecker checker, int clientId, long timeNanos, Scan scan) {
        return checker.startScreen(clientId, timeNanos, new ScreenRequest(List.of(scan), DEADLINE));
    }

    private static List<Promise> getViolatedPromises(HistoryChecker checker) {
        return checker.finish().violations().stream().map(Violation::promise).toList();
    }

    private static RuleChange createChange(String ruleId, String origin) {
        Rule rule = new Rule(
                ruleId, Action.BLOCK, "", Conditions.builder().origin(origin).build());
        return RuleChange.of(List.of(rule), List.of());
    }

    private static Scan createScan(String origin) {
        return Scan.builder("intake-0", "1", Instant.EPOCH, "LF1")
                .origin(origin)
                .weightG(1L)
                .build();
    }
}
