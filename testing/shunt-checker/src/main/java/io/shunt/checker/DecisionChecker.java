package io.shunt.checker;

import io.shunt.api.Decision;
import io.shunt.api.DecisionHistory;
import io.shunt.api.DecisionPage;
import io.shunt.api.QueryResult;
import io.shunt.api.ResultRow;
import io.shunt.api.Scan;
import io.shunt.api.Verdict;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Checks P9: it compares the verdicts that clients received with the pages of the feed, read from its start to after the last
 * of them. Not thread-safe.
 */
public final class DecisionChecker {
    private static final int MAX_VIOLATION_COUNT = 10;

    /** What a result and its record have in common. */
    private record Content(
            String type,
            String queryId,
            long ruleVersion,
            String scorerDigest,
            String station,
            String scanId,
            String parcel,
            Verdict verdict,
            List<String> ruleIds,
            List<String> shadowRuleIds,
            Map<String, Integer> scores) {}

    private record Delivery(Content content, Instant sentAt, Instant receivedAt) {}

    private final List<Delivery> deliveries = new ArrayList<>();
    private final Map<Content, Set<Scan>> scansByContent = new HashMap<>();
    private final Map<String, Content> contentByDecisionId = new HashMap<>();
    private final List<DecisionHistory.Gap> gaps = new ArrayList<>();
    private final List<Violation> violations = new ArrayList<>();

    /** {@code type} is {@code screen}, {@code sweep} or {@code recall}. Only a screen's clear rows need records. */
    public void addResult(String type, QueryResult result, Instant sentAt, Instant receivedAt) {
        for (ResultRow row : result.rows()) {
            if (type.equals("screen") || row.verdict() != Verdict.CLEAR) {
                var content = new Content(
                        type,
                        result.queryId(),
                        result.ruleVersion(),
                        result.scorerDigest(),
                        row.station(),
                        row.id(),
                        row.parcel(),
                        row.verdict(),
                        row.ruleIds(),
                        row.shadowRuleIds(),
                        row.scores());
                deliveries.add(new Delivery(content, sentAt, receivedAt));
            }
        }
    }

    public void addPage(DecisionPage page) {
        gaps.addAll(page.gaps());
        for (Decision decision : page.decisions()) {
            var content = new Content(
                    decision.type(),
                    decision.queryId(),
                    decision.ruleVersion(),
                    String.valueOf(decision.scorerDigest()),
                    decision.scan().station(),
                    decision.scan().id(),
                    decision.scan().parcel(),
                    decision.match().verdict(),
                    decision.match().ruleIds(),
                    decision.match().shadowRuleIds(),
                    decision.scores());
            boolean isRepeat = !scansByContent
                    .computeIfAbsent(content, _ -> new HashSet<>())
                    .add(decision.scan());
            Content earlier = contentByDecisionId.put(decision.decisionId(), content);
            if (isRepeat ? !content.equals(earlier) : earlier != null) {
                addViolation(
                        "decision_id=%s does not identify the record %s".formatted(decision.decisionId(), content));
            }
        }
    }

    /**
     * Returns the first violations.
     *
     * @param lossTimesByCoordinator when each coordinator lost power or its disk. A mere crash excuses nothing
     */
    public List<Violation> finish(Map<String, List<Instant>> lossTimesByCoordinator) {
        return finish(lossTimesByCoordinator, _ -> false);
    }

    /** As {@link #finish(Map)}, where any gap may replace the record of a query if {@code mayHaveExpired} accepts its start. */
    public List<Violation> finish(
            Map<String, List<Instant>> lossTimesByCoordinator, Predicate<Instant> mayHaveExpired) {
        for (Delivery delivery : deliveries) {
            if (!scansByContent.containsKey(delivery.content())
                    && gaps.stream()
                            .noneMatch(gap -> isExcused(delivery, gap, lossTimesByCoordinator, mayHaveExpired))) {
                addViolation("the feed has neither a record nor a gap for the verdict received at %s: %s"
                        .formatted(delivery.receivedAt(), delivery.content()));
            }
        }
        return List.copyOf(violations);
    }

    private static boolean isExcused(
            Delivery delivery,
            DecisionHistory.Gap gap,
            Map<String, List<Instant>> lossTimesByCoordinator,
            Predicate<Instant> mayHaveExpired) {
        return overlaps(gap, delivery.sentAt(), delivery.receivedAt())
                && (mayHaveExpired.test(delivery.sentAt())
                        || lossTimesByCoordinator.getOrDefault(gap.coordinator(), List.of()).stream()
                                .anyMatch(time -> !time.isBefore(delivery.sentAt())));
    }

    static boolean overlaps(DecisionHistory.Gap gap, Instant from, Instant to) {
        return (gap.from() == null || !gap.from().isAfter(to))
                && (gap.to() == null || !gap.to().isBefore(from));
    }

    private void addViolation(String message) {
        if (violations.size() < MAX_VIOLATION_COUNT) {
            violations.add(new Violation(Promise.P9, message));
        }
    }
}
