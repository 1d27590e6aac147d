package io.shunt.workload.report;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.QueryResult;
import io.shunt.api.Verdict;
import io.shunt.node.fault.SlowRequest;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.workload.Workload;
import io.shunt.workload.generator.Query;
import io.shunt.workload.generator.ScanGenerator;
import io.shunt.workload.history.Event;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Accumulates everything that the report says about the queries after warm-up. */
final class QueryStatistics {
    private static final long PROMPT_ERROR_NANOS = MILLISECONDS.toNanos(20);

    private final ScanGenerator generator;
    private final Workload workload;
    private final RecentScans recentScans;
    private final MissFloor floor;

    /** The scans that were first sent well within the run, and that no result has listed yet. */
    private final Set<Long> unansweredScanIds = new HashSet<>();

    private final boolean reusesResults;

    final SpanStatistics run;
    final Map<String, SpanStatistics> windows = new LinkedHashMap<>();
    final Durations sendLags = new Durations(3);
    final List<Report.Miss> misses = new ArrayList<>();
    long replanCount;
    long scanCount;
    long missCount;
    long promptErrorCount;
    long screenedRowCount;
    long flaggedRowCount;
    long laggedRowCount;

    QueryStatistics(ScanGenerator generator, long lookbackNanos, boolean reusesResults) {
        this.reusesResults = reusesResults;
        this.generator = generator;
        workload = generator.getWorkload();
        recentScans = new RecentScans(generator, lookbackNanos);
        floor = new MissFloor(workload, lookbackNanos, reusesResults);
        run = new SpanStatistics(workload, 0, workload.durationNanos());
        workload.reportWindows()
                .forEach(window -> windows.put(
                        window.name(), new SpanStatistics(workload, window.startNanos(), window.endNanos())));
    }

    void addSend(Event.QuerySent sent) {
        Query query = sent.query();
        if (query instanceof Query.Screen screen) {
            recentScans.add(screen);
            if (reusesResults && !screen.isResend() && query.scheduledNanos() >= SpanStatistics.SAMPLING_MARGIN_NANOS) {
                screen.getScanIds(generator).forEach(unansweredScanIds::add);
            }
            scanCount += query.scheduledNanos() >= 0 && !screen.isResend() ? screen.scanCount() : 0;
        }
        if (query.scheduledNanos() >= 0) {
            sendLags.add(sent.timeNanos() - query.scheduledNanos());
        }
    }

    void addAnswer(Event.QuerySent sent, Event.QueryAnswered answer) {
        if (!isMeasured(sent.query())) {
            return;
        }
        QueryResult result = answer.result();
        if (sent.query().classIndex() == Query.NO_CLASS) {
            laggedRowCount += result.rows().size();
        } else {
            replanCount += result.replanCount();
        }
        if (sent.query() instanceof Query.Screen) {
            run.addAnsweredScreen(sent.query(), answer.isStored());
            windows.values().forEach(window -> window.addAnsweredScreen(sent.query(), answer.isStored()));
            screenedRowCount += result.rowCount();
            flaggedRowCount += result.rowCount() - result.verdictCounts().getOrDefault(Verdict.CLEAR, 0L);
        }
        LongStream scanIds = result.rows().stream()
                .mapToLong(row -> generator.findScanId(row.parcel()))
                .filter(scanId -> scanId >= 0);
        addOutcome(sent, answer.timeNanos(), null, "the result arrived after the deadline", scanIds);
    }

    void addFailure(Event.QuerySent sent, Event.QueryFailed failure) {
        if (isMeasured(sent.query())) {
            LongStream scanIds = switch (sent.query()) {
                case Query.Screen screen -> screen.getScanIds(generator);
                case Query.Sweep sweep -> recentScans.findScanIds(sweep);
            };
            addOutcome(sent, failure.timeNanos(), failure.code(), failure.message(), scanIds);
        }
    }

    /** Ends the history. */
    void finish() {
        for (Query query : floor.findMisses()) {
            run.addFloorMiss(query);
            windows.values().forEach(window -> window.addFloorMiss(query));
        }
    }

    /** Returns whether the query offers rows to the stand-ins within the measured span. */
    private boolean isMeasured(Query query) {
        return query.scheduledNanos() >= 0
                && query.scheduledNanos() < workload.durationNanos()
                && (query.classIndex() != Query.NO_CLASS || query instanceof Query.Sweep);
    }

    private void addOutcome(
            Event.QuerySent sent, long endNanos, @Nullable ErrorCode error, String message, LongStream scanIds) {
        Query query = sent.query();
        var offeredRows = new RowCosts();
        var newRows = new RowCosts();
        scanIds.forEach(scanId -> {
            offeredRows.addScan(generator, scanId);
            if (error == null && reusesResults && unansweredScanIds.remove(scanId)) {
                newRows.addScan(generator, scanId);
            }
        });
        var outcome = new Outcome(query, endNanos - query.scheduledNanos(), error, offeredRows, newRows);
        run.add(outcome);
        windows.values().forEach(window -> window.add(outcome));
        if (query.classIndex() == Query.NO_CLASS) {
            return;
        }
        floor.add(outcome);
        if (!outcome.isMiss()) {
            return;
        }
        missCount++;
        if (error != null && outcome.latencyNanos() <= query.deadlineNanos() + PROMPT_ERROR_NANOS) {
            promptErrorCount++;
        }
        misses.add(describeMiss(sent, outcome, message));
    }

    private Report.Miss describeMiss(Event.QuerySent sent, Outcome outcome, String message) {
        Query query = sent.query();
        double startSeconds = Durations.toMillis(query.scheduledNanos()) / 1e3;
        String stations = switch (query) {
            case Query.Screen screen -> generator.getStations().get(generator.getStationIndex(screen.firstScanId()));
            case Query.Sweep sweep -> sweep.stationIndexes().cardinality() + " stations";
        };
        String subject = switch (query) {
            case Query.Screen screen ->
                SlowRequest.getScreenSubject(ScanCodec.encode(generator.createScan(screen.firstScanId())));
            case Query.Sweep sweep -> SlowRequest.getSweepSubject(generator.toInstant(sweep.toNanos()));
        };
        return Report.Miss.createUntraced(
                startSeconds,
                workload.getClassNames().get(query.classIndex()),
                Durations.toMillis(query.deadlineNanos()),
                Durations.toMillis(outcome.latencyNanos()),
                Durations.toMillis(sent.timeNanos() - query.scheduledNanos()),
                String.format(
                        Locale.ROOT,
                        "%d rows of %s, stand-in cost %.1f ms",
                        outcome.offeredRows().getRowCount(),
                        stations,
                        outcome.offeredRows().getTotalNanos() / 1e6),
                outcome.error() == null ? "LATE" : outcome.error().name(),
                message,
                subject);
    }
}
