package io.shunt.checker;

import static java.util.Objects.requireNonNullElse;

import io.shunt.api.ErrorCode;
import io.shunt.api.QueryResult;
import io.shunt.api.RecallRequest;
import io.shunt.api.ResultRow;
import io.shunt.api.RuleSet;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.SweepRequest;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Checks what clients sent and received against P1 to P8. One thread feeds it the events in order of time. It compares
 * results in parallel batches, and its memory is bounded by the rows within the lookback.
 */
public final class HistoryChecker {
    private static final int BATCH_ROW_COUNT = 50_000;

    private final CheckerSettings settings;
    private final ClientClocks clocks;
    private final ViolationLog violations = new ViolationLog();
    private final VersionContents versions;
    private final VersionOrder versionOrder;
    private final Oracle oracle;
    private final RowTable table = new RowTable();
    private final Set<PendingQuery> pendingQueries = new LinkedHashSet<>();
    private final ArrayDeque<Answer> uncheckedAnswers = new ArrayDeque<>();

    private long nowNanos = Long.MIN_VALUE;
    private long rowCountSinceBatch;
    private long checkedQueryCount;
    private long checkedRowCount;
    private final Set<String> scorerDigests = new TreeSet<>();
    private int scorerActivationCount;
    private SweepCoverage sweepCoverage = SweepCoverage.NONE;

    /** Creates a checker of a history that has exactly these {@code changes}, from an empty catalog. */
    public HistoryChecker(CheckerSettings settings, List<ChangeRecord> changes, List<CatalogOutage> outages) {
        this.settings = settings;
        clocks = settings.clocks();
        versions = new VersionContents(changes);
        versionOrder = new VersionOrder(settings, changes, outages, violations);
        oracle = new Oracle(settings.scorers(), settings.onDemandScorers(), versions);
    }

    public PendingQuery startScreen(int clientId, long timeNanos, ScreenRequest request) {
        Timestamp start = clocks.createTimestamp(clientId, timeNanos);
        List<Row> rows = addRows(start, request.scans());
        return addPending(
                new PendingQuery(this, clientId, start, request.deadline(), rows, null, request.onScoreError()));
    }

    public PendingQuery startSweep(int clientId, long timeNanos, SweepRequest request) {
        advanceTo(timeNanos);
        Timestamp start = clocks.createTimestamp(clientId, timeNanos);
        return addPending(new PendingQuery(
                this, clientId, start, request.deadline(), List.of(), request, request.onScoreError()));
    }

    /** {@code request} must have no proposal, and must not reach past the lookback. */
    public PendingQuery startRecall(int clientId, long timeNanos, RecallRequest request) {
        var sweep = new SweepRequest(
                requireNonNullElse(request.from(), Instant.MIN),
                requireNonNullElse(request.to(), Instant.MAX),
                request.stations(),
                /* where= */ null,
                /* includeAll= */ false,
                request.deadline(),
                request.explain(),
                request.includeScans(),
                request.onScoreError());
        PendingQuery query = startSweep(clientId, timeNanos, sweep);
        query.setSinceVersion(request.sinceVersion());
        return query;
    }

    public PendingStore startStore(int clientId, long timeNanos, List<Scan> scans) {
        Timestamp start = clocks.createTimestamp(clientId, timeNanos);
        return new PendingStore(start.hostIndex(), addRows(start, scans));
    }

    /** Checks the answer to a read of the active rules. It can be recorded at any point of the history. */
    public void recordRuleRead(long startNanos, long endNanos, RuleSet rules) {
        String label = "the rule read sent at " + Times.format(startNanos);
        versionOrder.checkRead(
                label, clocks.createTimestamp(ChangeRecord.CLIENT_ID, startNanos), endNanos, rules.version());
        List<VersionContents.Content> observed =
                findContents(rules.version(), clocks.createTimestamp(ChangeRecord.CLIENT_ID, endNanos)).stream()
                        .filter(content -> versions.hasExactly(content, rules.rules()))
                        .toList();
        if (!versions.narrow(rules.version(), observed)) {
            violations.add(
                    Promise.P2,
                    "%s returned %d rules that differ from the changes up to version=%d"
                            .formatted(label, rules.rules().size(), rules.version()));
        }
    }

    /** Ends the history. A query that still has no outcome violates P6. */
    public CheckResult finish() {
        checkAnswersBefore(Long.MAX_VALUE);
        pendingQueries.forEach(query -> violations.add(Promise.P6, query + " has no outcome"));
        pendingQueries.clear();
        return violations.createResult(checkedQueryCount, checkedRowCount, sweepCoverage);
    }

    void recordResult(PendingQuery query, QueryResult result) {
        recordOutcome(query, "a result");
        versionOrder.checkResult(query, result.ruleVersion());
        checkScorerDigest(query, result.scorerDigest());
        List<Row> rows = query.getScreenedRows();
        for (int index = 0; index < Math.min(rows.size(), result.rows().size()); index++) {
            Row row = rows.get(index);
            ResultRow listed = result.rows().get(index);
            if (row.getLabel().equals(Row.Label.of(listed)) && !table.bindKey(row, listed.rowKey())) {
                violations.add(
                        Promise.P5,
                        "%s gives %s row_key=%s, which another row has"
                                .formatted(query, row.getLabel(), listed.rowKey()));
            }
        }
        uncheckedAnswers.add(new Answer(query, result));
        rowCountSinceBatch += result.rows().size() + 1;
    }

    /** Declares that the history activates its scorers under {@code count} further digests. All give the same scores. */
    public void expectScorerActivations(int count) {
        scorerActivationCount = count;
    }

    /** {@link ResultCheck} compares the scores, so only an activation explains a further digest. */
    private void checkScorerDigest(PendingQuery query, String digest) {
        if (scorerDigests.contains(digest)) {
            return;
        }
        if (scorerDigests.size() > scorerActivationCount) {
            violations.add(
                    Promise.P1, "%s has scorer_digest=%s, expected one of %s".formatted(query, digest, scorerDigests));
            return;
        }
        scorerDigests.add(digest);
        if (digest.isEmpty()) {
            violations.add(Promise.P1, query + " has no scorer_digest");
        }
    }

    void recordError(PendingQuery query, ErrorCode code) {
        recordOutcome(query, code.name());
        if (code == ErrorCode.NO_RULE_VERSION) {
            versionOrder.checkRead(query, query.getStart(), query.getEnd().nanos(), 0);
        } else {
            versionOrder.checkError(query, code);
        }
    }

    private void recordOutcome(PendingQuery query, String outcome) {
        advanceTo(query.getEnd().nanos());
        long overrunNanos = query.getEnd().nanos() - query.getDeadlineNanos();
        if (!pendingQueries.remove(query)) {
            violations.add(Promise.P6, query + " has a second outcome");
        } else if (overrunNanos > settings.deadlineGrace().toNanos()) {
            violations.add(
                    Promise.P6,
                    "%s ended %s after its deadline, with %s".formatted(query, Times.format(overrunNanos), outcome));
        }
    }

    private PendingQuery addPending(PendingQuery query) {
        pendingQueries.add(query);
        return query;
    }

    private List<Row> addRows(Timestamp sent, List<Scan> scans) {
        advanceTo(sent.nanos());
        rowCountSinceBatch += scans.size();
        return table.addAll(scans, sent);
    }

    private void advanceTo(long timeNanos) {
        if (timeNanos < nowNanos) {
            throw new IllegalArgumentException("an event at %s follows one at %s, expected the order of time"
                    .formatted(Times.format(timeNanos), Times.format(nowNanos)));
        }
        nowNanos = timeNanos;
        if (rowCountSinceBatch >= BATCH_ROW_COUNT) {
            rowCountSinceBatch = 0;
            // A sweep can list a row whose send, on another clock, comes up to the uncertainty after its result.
            long horizonNanos = nowNanos - clocks.uncertainty().toNanos();
            checkAnswersBefore(horizonNanos);
            table.evictSentBefore(horizonNanos - settings.lookback().toNanos());
        }
    }

    private void checkAnswersBefore(long timeNanos) {
        List<Answer> batch = new ArrayList<>();
        while (!uncheckedAnswers.isEmpty()
                && uncheckedAnswers.element().query().getEnd().nanos() < timeNanos) {
            batch.add(uncheckedAnswers.remove());
        }
        for (Finding finding : batch.parallelStream().map(this::compare).toList()) {
            QueryResult result = finding.answer().result();
            checkedQueryCount++;
            checkedRowCount += result.rows().size();
            sweepCoverage = sweepCoverage.add(finding.sweepCoverage());
            if (finding.consistentContents().isEmpty()) {
                finding.violations().forEach(violations::add);
            } else if (!versions.narrow(result.ruleVersion(), finding.consistentContents())) {
                violations.add(
                        Promise.P1,
                        "%s has other rules for rule_version=%d than an earlier result"
                                .formatted(finding.answer().query(), result.ruleVersion()));
            }
        }
    }

    private Finding compare(Answer answer) {
        long version = answer.result().ruleVersion();
        List<VersionContents.Content> contents =
                findContents(version, answer.query().getEnd());
        List<VersionContents.Content> consistentContents = new ArrayList<>(1);
        List<Violation> found = List.of();
        SweepCoverage coverage = SweepCoverage.NONE;
        if (contents.isEmpty()) {
            found = List.of(new Violation(
                    Promise.P1,
                    "%s has rule_version=%d, which no change had created".formatted(answer.query(), version)));
        }
        for (VersionContents.Content content : contents) {
            var check = new ResultCheck(oracle, content, answer.query(), answer.result());
            found = check.findViolations(table, clocks);
            coverage = check.getSweepCoverage();
            if (found.isEmpty()) {
                consistentContents.add(content);
            }
        }
        return new Finding(answer, consistentContents, found, coverage);
    }

    /** Returns the possible contents of {@code version} whose changes can all have been sent by {@code time}. */
    private List<VersionContents.Content> findContents(long version, Timestamp time) {
        return versions.getContents(version).stream()
                .filter(content -> !clocks.isCertainlyBefore(
                        time, clocks.createTimestamp(ChangeRecord.CLIENT_ID, content.earliestNanos())))
                .toList();
    }

    private record Answer(PendingQuery query, QueryResult result) {}

    /** The contents of its version that explain an answer; if there are none, the violations say why. */
    private record Finding(
            Answer answer,
            List<VersionContents.Content> consistentContents,
            List<Violation> violations,
            SweepCoverage sweepCoverage) {}
}
