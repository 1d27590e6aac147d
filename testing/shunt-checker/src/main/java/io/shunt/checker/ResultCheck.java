package io.shunt.checker;

import io.shunt.api.FailedRow;
import io.shunt.api.Limits;
import io.shunt.api.QueryResult;
import io.shunt.api.ResultRow;
import io.shunt.api.RowKey;
import io.shunt.api.RuleMatcher;
import io.shunt.api.SweepRequest;
import io.shunt.api.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Compares one result with the rows that were sent, assuming one content of its version. It changes no shared state. */
final class ResultCheck {
    private final Oracle oracle;
    private final VersionContents.Content content;
    private final PendingQuery query;
    private final QueryResult result;
    private final boolean hasDetails;
    private final List<Violation> violations = new ArrayList<>();
    private SweepCoverage sweepCoverage = SweepCoverage.NONE;

    ResultCheck(Oracle oracle, VersionContents.Content content, PendingQuery query, QueryResult result) {
        this.oracle = oracle;
        this.content = content;
        this.query = query;
        this.result = result;
        hasDetails = result.rows().stream().anyMatch(row -> !row.matches().isEmpty());
    }

    /** Returns the first violation of each promise. */
    List<Violation> findViolations(RowTable table, ClientClocks clocks) {
        Set<RowKey> keys = HashSet.newHashSet(result.rows().size());
        Stream.concat(
                        result.rows().stream().map(ResultRow::rowKey),
                        result.failedRows().stream().map(FailedRow::rowKey))
                .forEach(key -> {
                    if (!keys.add(key)) {
                        report(Promise.P5, () -> "lists row_key=%s twice".formatted(key));
                    }
                });
        if (!result.failedRows().isEmpty() && !query.allowsFailedRows()) {
            report(
                    Promise.P6,
                    () -> "has failed_rows=%s, which its caller did not ask for".formatted(result.failedRows()));
        }
        SweepRequest sweep = query.getSweep();
        if (sweep == null) {
            checkScreen();
        } else {
            checkSweep(sweep, table, clocks);
        }
        return violations;
    }

    /** Returns the coverage of {@link #findViolations}, which is the same for every content. */
    SweepCoverage getSweepCoverage() {
        return sweepCoverage;
    }

    private void checkScreen() {
        List<Row> expected = new ArrayList<>(query.getScreenedRows());
        result.failedRows().forEach(failed -> removeFailedRow(failed, expected));
        if (result.rows().size() != expected.size()) {
            report(
                    Promise.P5,
                    () -> "lists %d rows, expected %d".formatted(result.rows().size(), expected.size()));
            return;
        }
        for (int index = 0; index < expected.size(); index++) {
            Row row = expected.get(index);
            Row.Label label = Row.Label.of(result.rows().get(index));
            if (label.equals(row.getLabel())) {
                checkRow(result.rows().get(index), row);
            } else {
                report(Promise.P5, () -> "lists %s, expected %s".formatted(label, row.getLabel()));
            }
        }
        checkCounts(0);
    }

    private void checkSweep(SweepRequest sweep, RowTable table, ClientClocks clocks) {
        NaiveConditions where =
                sweep.where() == null ? null : NaiveConditions.parse(sweep.where(), content.matchingVersion());
        List<Row> selectedRows = table.findRows(sweep);
        selectedRows.removeIf(row -> clocks.isCertainlyBefore(query.getEnd(), row.sent)
                || (where != null && !where.matches(ParsedScan.parse(row.scan, content.matchingVersion()), Map.of())));
        Predicate<Row> isRequired = row -> clocks.isCertainlyBefore(row.confirmed, query.getStart());
        sweepCoverage = new SweepCoverage(
                selectedRows.size(), selectedRows.stream().filter(isRequired).count());
        result.failedRows().forEach(failed -> removeFailedRow(failed, selectedRows));
        Map<Row.Label, List<Row>> candidatesByLabel = LinkedHashMap.newLinkedHashMap(selectedRows.size());

        long minUnlistedCount = 0;
        long maxUnlistedCount = 0;
        for (Row row : selectedRows) {
            if (sweep.includeAll() || isListed(row)) {
                candidatesByLabel
                        .computeIfAbsent(row.getLabel(), _ -> new ArrayList<>(1))
                        .add(row);
            } else {
                minUnlistedCount += isRequired.test(row) ? 1 : 0;
                maxUnlistedCount++;
            }
        }
        for (ResultRow listed : result.rows()) {
            checkSweptRow(listed, candidatesByLabel.getOrDefault(Row.Label.of(listed), List.of()));
        }

        for (List<Row> omittedRows : candidatesByLabel.values()) {
            for (Row row : omittedRows) {
                if (isRequired.test(row)) {
                    report(
                            Promise.P8,
                            () -> "lacks %s, which was confirmed at %s"
                                    .formatted(row.getLabel(), Times.format(row.confirmed.nanos())));
                }
            }
        }
        checkUnlistedCount(minUnlistedCount, maxUnlistedCount);
    }

    private boolean isListed(Row row) {
        RuleMatcher.Match match = oracle.getMatch(row, content);
        if (query.getSinceVersion() == 0) {
            return match.verdict() != Verdict.CLEAR;
        }
        List<RuleMatcher.Match> matches = listRecalledMatches(row);
        return !match.withoutShadowRules().equals(matches.getLast().withoutShadowRules())
                || matches.stream().anyMatch(earlier -> earlier.verdict().compareTo(match.verdict()) < 0);
    }

    private List<RuleMatcher.Match> listRecalledMatches(Row row) {
        return oracle.listMatches(row, content, query.getSinceVersion());
    }

    /** Removes from {@code candidates} the row that {@code listed} stands for, and compares the two. */
    private void checkSweptRow(ResultRow listed, List<Row> candidates) {
        if (candidates.isEmpty()) {
            report(
                    Promise.P5,
                    () -> "lists %s with verdict=%s, which is a duplicate or is not selected"
                            .formatted(Row.Label.of(listed), listed.verdict()));
            return;
        }
        Row row = candidates.size() == 1
                ? candidates.getFirst()
                : Collections.min(
                        candidates,
                        Comparator.comparing((Row candidate) -> !listed.rowKey().equals(candidate.key))
                                .thenComparing(candidate -> candidate.key != null)
                                .thenComparing(candidate -> !hasExpectedOutput(listed, candidate))
                                .thenComparingLong(candidate -> candidate.confirmed.nanos()));
        candidates.remove(row);
        checkRow(listed, row);
    }

    private void removeFailedRow(FailedRow failed, List<Row> candidates) {
        Row.Label label = Row.Label.of(failed);
        candidates.stream()
                .filter(row -> row.getLabel().equals(label) && (row.key == null || row.key.equals(failed.rowKey())))
                .findFirst()
                .ifPresentOrElse(
                        candidates::remove,
                        () -> report(
                                Promise.P5,
                                () -> "has the failed %s, which is a duplicate or is not selected".formatted(label)));
    }

    private void checkUnlistedCount(long min, long max) {
        long count =
                result.rowCount() - result.rows().size() - result.failedRows().size();
        if (count < min || count > max) {
            report(
                    count >= 0 && count < min ? Promise.P8 : Promise.P5,
                    () -> "has row_count=%d and lists %d rows, expected %d to %d unlisted rows"
                            .formatted(result.rowCount(), result.rows().size(), min, max));
        }
        if (query.getSinceVersion() == 0) {
            checkCounts(count);
        }
    }

    private void checkRow(ResultRow listed, Row row) {
        if (row.key != null && !row.key.equals(listed.rowKey())) {
            report(
                    Promise.P5,
                    () -> "gives %s row_key=%s, expected its earlier row_key=%s"
                            .formatted(row.getLabel(), listed.rowKey(), row.key));
        }
        Verdict previousVerdict = query.getSinceVersion() == 0
                ? null
                : listRecalledMatches(row).getLast().verdict();
        if (listed.previousVerdict() != previousVerdict) {
            report(
                    Promise.P1,
                    () -> "gives %s previous_verdict=%s, expected %s"
                            .formatted(row.getLabel(), listed.previousVerdict(), previousVerdict));
        }
        List<String> shadowRuleIds = oracle.getMatch(row, content).shadowRuleIds();
        if (!hasShadowRules(listed, shadowRuleIds)) {
            report(
                    Promise.P1,
                    () -> "gives %s shadow_rule_ids=%s and shadow_truncated=%s, expected %s"
                            .formatted(
                                    row.getLabel(), listed.shadowRuleIds(), listed.isShadowTruncated(), shadowRuleIds));
        }
        if (hasDetails && !Set.copyOf(listed.matches()).equals(oracle.getDetails(row, content))) {
            report(
                    Promise.P1,
                    () -> "gives %s matches=%s, expected %s"
                            .formatted(row.getLabel(), listed.matches(), oracle.getDetails(row, content)));
        }
        if (!hasExpectedOutput(listed, row)) {
            report(
                    Promise.P1,
                    () -> "gives %s verdict=%s, rule_ids=%s and scores=%s, expected %s and scores=%s for %s"
                            .formatted(
                                    row.getLabel(),
                                    listed.verdict(),
                                    listed.ruleIds(),
                                    listed.scores(),
                                    oracle.getMatch(row, content),
                                    oracle.getScores(row, content),
                                    row.scan));
        }
    }

    /** A truncated list is any of the expected rules, in their order. */
    private static boolean hasShadowRules(ResultRow listed, List<String> expectedIds) {
        List<String> ids = listed.shadowRuleIds();
        return ids.size() <= Limits.MAX_SHADOW_RULES_PER_ROW
                && ids.equals(
                        listed.isShadowTruncated()
                                ? expectedIds.stream().filter(ids::contains).toList()
                                : expectedIds);
    }

    private boolean hasExpectedOutput(ResultRow listed, Row row) {
        RuleMatcher.Match match = oracle.getMatch(row, content);
        return listed.verdict() == match.verdict()
                && listed.ruleIds().equals(match.ruleIds())
                && listed.scores().equals(oracle.getScores(row, content));
    }

    private void checkCounts(long unlistedCount) {
        Map<Verdict, Long> verdictCounts = new EnumMap<>(Verdict.class);
        Map<String, Long> ruleCounts = new TreeMap<>();
        verdictCounts.put(Verdict.CLEAR, unlistedCount);
        for (ResultRow listed : result.rows()) {
            verdictCounts.merge(listed.verdict(), 1L, Long::sum);
            listed.ruleIds().forEach(ruleId -> ruleCounts.merge(ruleId, 1L, Long::sum));
        }
        long rowCount = result.rows().size() + result.failedRows().size() + unlistedCount;
        if (result.rowCount() != rowCount
                || !hasEqualCounts(result.verdictCounts(), verdictCounts)
                || !hasEqualCounts(result.ruleCounts(), ruleCounts)) {
            report(
                    Promise.P5,
                    () -> "has row_count=%d, verdict_counts=%s and rule_counts=%s, expected %d, %s and %s"
                            .formatted(
                                    result.rowCount(),
                                    result.verdictCounts(),
                                    result.ruleCounts(),
                                    rowCount,
                                    verdictCounts,
                                    ruleCounts));
        }
    }

    /** Compares two maps in which a zero count can be omitted. */
    private static <K> boolean hasEqualCounts(Map<K, Long> left, Map<K, Long> right) {
        Predicate<K> isEqual = key -> left.getOrDefault(key, 0L).equals(right.getOrDefault(key, 0L));
        return left.keySet().stream().allMatch(isEqual)
                && right.keySet().stream().allMatch(isEqual);
    }

    private void report(Promise promise, Supplier<String> message) {
        if (violations.stream().noneMatch(violation -> violation.promise() == promise)) {
            violations.add(new Violation(
                    promise,
                    "%s (query_id=%s, rule_version=%d) %s"
                            .formatted(query, result.queryId(), result.ruleVersion(), message.get())));
        }
    }
}
