package io.shunt.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.QueryResult;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.SweepRequest;
import io.shunt.checker.FakeEngine.Defect;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Records the history of a random workload on an engine with one defect, and expects the matching violation. */
class BrokenEngineTest {
    private static final Duration DEADLINE = Duration.ofMillis(100);
    private static final List<String> ORIGINS = List.of("GB", "NA", "NO", "FR");

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<ChangeRecord> changes = new ArrayList<>();
    private final List<Consumer<HistoryChecker>> queries = new ArrayList<>();
    private final List<Scan> sentScans = new ArrayList<>();
    private long nowNanos;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void acceptsCorrectEngine(boolean includeAll) {
        CheckResult result = runWorkload(Defect.NONE, includeAll);
        assertThat(result.violations()).isEmpty();
        assertThat(result.checkedQueryCount()).isEqualTo(queries.size());
    }

    @ParameterizedTest
    @CsvSource({
        "MIXED_VERSIONS, true, P1",
        "MISLABELED_VERSION, true, P1",
        "UNPUBLISHED_VERSION, true, P1",
        "WRONG_SCORE, true, P1",
        "OMITTED_RULE_ID, true, P1",
        "STALE_PIN, true, P3",
        "UNCOMMITTED_PIN, true, P4",
        "DUPLICATED_ROW, true, P5",
        "DUPLICATED_ROW, false, P5",
        "DROPPED_SCREEN_ROW, true, P5",
        "RESEND_STORED_TWICE, true, P5",
        "RESEND_STORED_TWICE, false, P5",
        "ROW_KEY_FROM_ID, true, P5",
        "WRONG_COUNTS, true, P5",
        "IGNORED_WHERE, true, P5",
        "IGNORED_WHERE, false, P5",
        "INCLUSIVE_WINDOW_END, true, P5",
        "DROPPED_STORED_ROW, true, P8",
        "DROPPED_STORED_ROW, false, P8"
    })
    void reportsOnlyTheViolatedPromise(Defect defect, boolean includeAll, Promise expected) {
        assertThat(runWorkload(defect, includeAll).violations())
                .extracting(Violation::promise)
                .containsOnly(expected);
    }

    @Test
    void reportsLostChange() {
        assertThat(runWorkload(Defect.LOST_CHANGE, true).violations())
                .extracting(Violation::promise)
                .contains(Promise.P2);
    }

    private CheckResult runWorkload(Defect defect, boolean includeAll) {
        FakeEngine engine = new FakeEngine(defect);
        for (int round = 0; round < 8; round++) {
            RuleChange change = RuleChange.of(
                    List.of(createRule(round % 6), createRule((round + 2) % 6)), List.of("rule-" + (round + 5) % 6));
            long startNanos = nowNanos++;
            engine.propose(change);
            if (round > 0) {
                runQueries(engine, includeAll);
            }
            changes.add(new ChangeRecord(change, startNanos, nowNanos++, engine.activate()));
            runQueries(engine, includeAll);
        }
        var settings = new CheckerSettings(
                Map.of("risk", StandInScore.forName("risk")),
                ClientClocks.SINGLE_HOST,
                Duration.ofHours(1),
                Duration.ZERO,
                /* ordersDeliveries= */ true);
        var checker = new HistoryChecker(settings, changes, List.of());
        queries.forEach(query -> query.accept(checker));
        return checker.finish();
    }

    private void runQueries(FakeEngine engine, boolean includeAll) {
        for (int clientId = 0; clientId < 5; clientId++) {
            runScreen(engine, clientId);
            runSweep(engine, clientId, includeAll);
        }
    }

    private void runScreen(FakeEngine engine, int clientId) {
        List<Scan> scans = List.of(createScan(), createScan(), sentScans.get(random.nextInt(sentScans.size())));
        QueryResult result = engine.screen(scans);
        long timeNanos = nowNanos++;
        queries.add(checker -> {
            PendingQuery query = checker.startScreen(clientId, timeNanos, new ScreenRequest(scans, DEADLINE));
            query.confirmStore(timeNanos);
            query.complete(timeNanos, result);
        });
    }

    private void runSweep(FakeEngine engine, int clientId, boolean includeAll) {
        Instant from = Instant.ofEpochSecond(random.nextInt(10));
        Conditions where = Conditions.builder().minWeightG(random.nextLong(50)).build();
        var request = new SweepRequest(
                from, from.plusSeconds(5), List.of("intake-0", "intake-2"), where, includeAll, DEADLINE, false);
        QueryResult result = engine.sweep(request);
        long timeNanos = nowNanos++;
        queries.add(checker -> checker.startSweep(clientId, timeNanos, request).complete(timeNanos, result));
    }

    /** Creates a scan whose id repeats, as a scanner's counter does. */
    private Scan createScan() {
        Scan scan = Scan.builder(
                        "intake-" + random.nextInt(3),
                        String.valueOf(sentScans.size() % 20),
                        Instant.ofEpochSecond(random.nextInt(15)),
                        "LF" + sentScans.size())
                .origin(ORIGINS.get(random.nextInt(ORIGINS.size())))
                .weightG(random.nextLong(100))
                .build();
        sentScans.add(scan);
        return scan;
    }

    private Rule createRule(int index) {
        Conditions conditions = Conditions.builder()
                .origin(ORIGINS.get(random.nextInt(ORIGINS.size() - 1)))
                .build();
        return new Rule("rule-" + index, random.nextBoolean() ? Action.BLOCK : Action.INSPECT, "", conditions);
    }
}
