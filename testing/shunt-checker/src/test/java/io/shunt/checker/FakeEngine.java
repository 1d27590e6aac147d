package io.shunt.checker;

import io.shunt.api.Action;
import io.shunt.api.QueryResult;
import io.shunt.api.ResultRow;
import io.shunt.api.RowKey;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.api.SweepRequest;
import io.shunt.api.Verdict;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A sequential engine whose rules have one origin each, and which can have one defect. */
final class FakeEngine {
    enum Defect {
        NONE,
        MIXED_VERSIONS,
        MISLABELED_VERSION,
        UNPUBLISHED_VERSION,
        WRONG_SCORE,
        OMITTED_RULE_ID,
        LOST_CHANGE,
        STALE_PIN,
        UNCOMMITTED_PIN,
        DUPLICATED_ROW,
        DROPPED_SCREEN_ROW,
        RESEND_STORED_TWICE,
        ROW_KEY_FROM_ID,
        WRONG_COUNTS,
        IGNORED_WHERE,
        INCLUSIVE_WINDOW_END,
        DROPPED_STORED_ROW
    }

    static final String SCORER_DIGEST = "0123456789abcdef";

    private final Defect defect;
    private final List<Map<String, Rule>> versions = new ArrayList<>(List.of(Map.of()));
    private final List<Scan> storedScans = new ArrayList<>();
    private int activeVersion;
    private int queryCount;

    FakeEngine(Defect defect) {
        this.defect = defect;
    }

    /** Logs a change, which takes effect with {@link #activate}. */
    void propose(RuleChange change) {
        if (defect == Defect.LOST_CHANGE && versions.size() == 4) {
            versions.removeLast();
        }
        Map<String, Rule> rules = new TreeMap<>(versions.getLast());
        change.delete().forEach(rules::remove);
        change.upsert().forEach(rule -> rules.put(rule.id(), rule));
        versions.add(rules);
    }

    int activate() {
        activeVersion = versions.size() - 1;
        return activeVersion;
    }

    QueryResult screen(List<Scan> scans) {
        List<Scan> rows = scans.stream().distinct().toList();
        for (Scan scan : rows) {
            boolean isDropped =
                    defect == Defect.DROPPED_STORED_ROW && scan.parcel().endsWith("7");
            if (!isDropped && (defect == Defect.RESEND_STORED_TWICE || !storedScans.contains(scan))) {
                storedScans.add(scan);
            }
        }
        return evaluate(defect == Defect.DROPPED_SCREEN_ROW ? rows.subList(1, rows.size()) : rows, true);
    }

    QueryResult sweep(SweepRequest request) {
        Instant end = defect == Defect.INCLUSIVE_WINDOW_END ? request.to().plusNanos(1) : request.to();
        long minWeight = defect == Defect.IGNORED_WHERE || request.where() == null
                ? 0
                : request.where().minWeightG();
        List<Scan> rows = new ArrayList<>(storedScans.stream()
                .filter(scan -> request.stations() == null || request.stations().contains(scan.station()))
                .filter(scan -> scan.weightG() >= minWeight)
                .filter(scan -> !scan.scannedAt().isBefore(request.from())
                        && scan.scannedAt().isBefore(end))
                .toList());
        if (defect == Defect.DUPLICATED_ROW && rows.size() > 1) {
            rows.add(rows.getFirst());
        }
        return evaluate(rows, request.includeAll());
    }

    private QueryResult evaluate(List<Scan> scans, boolean includeAll) {
        int previousVersion = Math.max(1, activeVersion - 1);
        int version = switch (defect) {
            case STALE_PIN -> previousVersion;
            case UNCOMMITTED_PIN -> queryCount % 2 == 0 ? versions.size() - 1 : activeVersion;
            default -> activeVersion;
        };
        List<ResultRow> rows = new ArrayList<>();
        for (Scan scan : scans) {
            boolean isStale =
                    defect == Defect.MISLABELED_VERSION || (defect == Defect.MIXED_VERSIONS && rows.size() % 2 == 1);
            rows.add(evaluate(scan, versions.get(isStale ? previousVersion : version)));
        }
        return new QueryResult(
                "query-" + queryCount++,
                defect == Defect.UNPUBLISHED_VERSION ? version + 1 : version,
                rows.size(),
                0,
                rows.stream().collect(Collectors.groupingBy(ResultRow::verdict, Collectors.counting())),
                rows.stream()
                        .flatMap(row -> row.ruleIds().stream())
                        .skip(defect == Defect.WRONG_COUNTS ? 1 : 0)
                        .collect(Collectors.groupingBy(ruleId -> ruleId, Collectors.counting())),
                rows.stream()
                        .filter(row -> includeAll || row.verdict() != Verdict.CLEAR)
                        .toList(),
                null,
                SCORER_DIGEST,
                List.of());
    }

    private ResultRow evaluate(Scan scan, Map<String, Rule> rules) {
        List<Rule> matches = rules.values().stream()
                .filter(rule -> rule.conditions().origin().contains(scan.origin()))
                .toList();
        Verdict verdict = matches.stream()
                .map(rule -> rule.action() == Action.BLOCK ? Verdict.BLOCK : Verdict.INSPECT)
                .max(Comparator.naturalOrder())
                .orElse(Verdict.CLEAR);
        int score = StandInScore.forName("risk").score(scan) + (defect == Defect.WRONG_SCORE ? 1 : 0);
        return new ResultRow(
                defect == Defect.ROW_KEY_FROM_ID
                        ? new RowKey(scan.station().hashCode(), scan.id().hashCode())
                        : new RowKey(scan.parcel().hashCode(), scan.hashCode()),
                scan.station(),
                scan.id(),
                scan.parcel(),
                verdict,
                matches.stream()
                        .map(Rule::id)
                        .limit(defect == Defect.OMITTED_RULE_ID ? 1 : Long.MAX_VALUE)
                        .toList(),
                Map.of("risk", score));
    }
}
