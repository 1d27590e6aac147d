package io.shunt.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Decision;
import io.shunt.api.DecisionHistory;
import io.shunt.api.DecisionPage;
import io.shunt.api.QueryResult;
import io.shunt.api.ResultRow;
import io.shunt.api.RowKey;
import io.shunt.api.RuleMatcher;
import io.shunt.api.Scan;
import io.shunt.api.Verdict;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DecisionCheckerTest {
    private static final Instant TIME = Instant.parse("2027-01-08T09:00:00Z");
    private static final Scan SCAN = Scan.builder("intake-0", "1", TIME, "P").build();
    private static final ResultRow ROW =
            new ResultRow(new RowKey(1, 2), "intake-0", "1", "P", Verdict.CLEAR, List.of(), Map.of());
    private static final QueryResult RESULT = new QueryResult("ff", 8, 1, 0, Map.of(), Map.of(), List.of(ROW), null);
    private static final DecisionHistory.Gap GAP =
            new DecisionHistory.Gap("coordinator-0", TIME, TIME.plusSeconds(5), "crash");
    private static final Map<String, List<Instant>> LOSS = Map.of("coordinator-0", List.of(TIME.plusSeconds(1)));

    @Test
    void acceptsRepeatsOfARecord() {
        assertThat(check(
                        List.of(createDecision("a", "screen", 8), createDecision("a", "screen", 8)),
                        List.of(),
                        Map.of()))
                .isEmpty();
    }

    @Test
    void rejectsARecordOfAnotherTypeOrVersion() {
        assertThat(check(
                        List.of(createDecision("a", "sweep", 8), createDecision("b", "screen", 9)),
                        List.of(),
                        Map.of()))
                .extracting(Violation::promise)
                .containsExactly(Promise.P9);
    }

    @Test
    void rejectsTwoIdsOfOneRecordAndOneIdOfTwoRecords() {
        assertThat(check(
                        List.of(createDecision("a", "screen", 8), createDecision("b", "screen", 8)),
                        List.of(),
                        Map.of()))
                .hasSize(1);
        assertThat(check(
                        List.of(createDecision("a", "screen", 8), createDecision("a", "screen", 9)),
                        List.of(),
                        Map.of()))
                .hasSize(1);
    }

    @Test
    void excusesAMissingRecordOnlyWithBothALossAndAGapThatCoversIt() {
        var laterGap = new DecisionHistory.Gap("coordinator-0", TIME.plusSeconds(1), null, "crash");

        assertThat(check(List.of(), List.of(GAP), LOSS)).isEmpty();
        assertThat(check(List.of(), List.of(GAP), Map.of())).hasSize(1);
        assertThat(check(List.of(), List.of(laterGap), LOSS)).hasSize(1);
    }

    @Test
    void recordCounterRequiresOneEqualRecordForEachVerdict() {
        Decision record = createDecision("a", "screen", 8);
        List<Decision> others = List.of(record, createDecision("b", "sweep", 8), createDecision("c", "screen", 9));

        assertThat(countRecords(List.of(record, createDecision("b", "screen", 8)), Set.of()))
                .isEmpty();
        assertThat(countRecords(others, Set.of()))
                .extracting(Violation::promise)
                .containsExactly(Promise.P9);
        assertThat(countRecords(List.of(), Set.of("coordinator-1"))).hasSize(2);
        assertThat(countRecords(List.of(), Set.of("coordinator-0"))).isEmpty();
    }

    /** Checks two equal results against a feed with {@link #GAP}. */
    private static List<Violation> countRecords(List<Decision> decisions, Set<String> lossCoordinatorIds) {
        var counter = new RecordCounter(
                Stream.of(new DecisionPage(decisions, List.of(GAP), "", TIME, true)), lossCoordinatorIds);
        counter.addResult("screen", RESULT, TIME, TIME.plusMillis(50));
        counter.addResult("screen", RESULT, TIME, TIME.plusMillis(50));
        return counter.getViolations();
    }

    private static List<Violation> check(
            List<Decision> decisions, List<DecisionHistory.Gap> gaps, Map<String, List<Instant>> losses) {
        var checker = new DecisionChecker();
        checker.addResult("screen", RESULT, TIME, TIME.plusMillis(50));
        checker.addPage(new DecisionPage(decisions, gaps, "", TIME, true));
        return checker.finish(losses);
    }

    private static Decision createDecision(String id, String type, long ruleVersion) {
        return new Decision(
                id, "coordinator-0", type, TIME, "ff", ruleVersion, 3, RuleMatcher.Match.CLEAR, Map.of(), "", SCAN);
    }
}
