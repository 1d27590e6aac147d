package io.shunt.workload;

import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.QueryResult;
import io.shunt.api.ResultRow;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.api.Verdict;
import io.shunt.checker.NaiveMatcher;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.workload.generator.Query;
import io.shunt.workload.generator.ScanGenerator;
import io.shunt.workload.history.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Builds the history of one client whose results are correct under the workload's first catalog. */
public final class TestHistories {
    private final List<Rule> rules;
    private final NaiveMatcher matcher;
    private final List<Event> events = new ArrayList<>();
    private long nextQueryId;

    public TestHistories(ScanGenerator generator) {
        rules = generator.getChangePlan().getChanges().getFirst().change().upsert();
        matcher = new NaiveMatcher(rules);
    }

    public List<Rule> getRules() {
        return rules;
    }

    /** Returns the events in order of time. Queries must have been added in that order. */
    public List<Event> getEvents() {
        return events.stream()
                .sorted(Comparator.comparingLong(Event::timeNanos))
                .toList();
    }

    public void addEvent(Event event) {
        events.add(event);
    }

    public long addSend(Query query) {
        events.add(new Event.QuerySent(query.scheduledNanos(), nextQueryId, query));
        return nextQueryId++;
    }

    public void addAnswer(Query query, long latencyNanos, List<Scan> scans, boolean isStored) {
        events.add(new Event.QueryAnswered(
                query.scheduledNanos() + latencyNanos, addSend(query), createResult(scans), isStored));
    }

    public void addFailure(Query query, long latencyNanos, ErrorCode code) {
        events.add(new Event.QueryFailed(query.scheduledNanos() + latencyNanos, addSend(query), code, "cause"));
    }

    public QueryResult createResult(List<Scan> scans) {
        List<ResultRow> rows = scans.stream().map(this::createRow).toList();
        Map<Verdict, Long> verdictCounts = new EnumMap<>(Verdict.class);
        for (Verdict verdict : Verdict.values()) {
            verdictCounts.put(
                    verdict,
                    rows.stream().filter(row -> row.verdict() == verdict).count());
        }
        Map<String, Long> ruleCounts = rows.stream()
                .flatMap(row -> row.ruleIds().stream())
                .collect(Collectors.groupingBy(id -> id, Collectors.counting()));
        return new QueryResult(
                "", 1, rows.size(), 1, verdictCounts, ruleCounts, rows, null, "0123456789abcdef", List.of());
    }

    private ResultRow createRow(Scan scan) {
        Map<String, Integer> scores = Map.of(Conditions.DEFAULT_SCORER, ScanGenerator.SCORER.score(scan));
        List<Rule> matches = matcher.findMatches(scan, scores);
        Verdict verdict = matches.stream()
                .map(rule -> Verdict.valueOf(rule.action().name()))
                .max(Comparator.naturalOrder())
                .orElse(Verdict.CLEAR);
        return new ResultRow(
                ScanCodec.computeKey(ScanCodec.encode(scan)),
                scan.station(),
                scan.id(),
                scan.parcel(),
                verdict,
                matches.stream().map(Rule::id).sorted().toList(),
                scores);
    }
}
