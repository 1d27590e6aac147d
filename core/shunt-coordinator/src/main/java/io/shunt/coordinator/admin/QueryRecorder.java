package io.shunt.coordinator.admin;

import io.shunt.json.JsonOutput;
import io.shunt.json.ResultJson;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.codec.TraceCodec;
import io.shunt.protocol.metrics.OutcomeRecorder;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.NodeReport;
import io.shunt.protocol.wire.QueryRecord;
import io.shunt.protocol.wire.QueryRecords;
import io.shunt.protocol.wire.QueryTrace;
import io.shunt.protocol.wire.TracesRequest;
import io.shunt.query.execution.EndedQuery;
import io.shunt.query.execution.QueryObserver;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts every query, keeps the traces of recent replanned and missed ones, and logs those of the missed ones. */
final class QueryRecorder implements QueryObserver {
    private static final Logger LOG = LoggerFactory.getLogger(QueryRecorder.class);
    private static final int LISTED_COUNT_PER_KIND = 50;
    private static final int MAX_PENDING_LOG_COUNT = 64;

    private final NodeContext context;
    private final BackgroundExecutor background;
    private final QueryStatistics screens;
    private final QueryStatistics sweeps;
    private final HttpOutcomes httpOutcomes;
    private final TraceBuffer missedQueries = new TraceBuffer();
    private final TraceBuffer missedParts = new TraceBuffer();
    private final TraceBuffer replannedQueries = new TraceBuffer();
    private int pendingLogCount;
    private long unloggedMissCount;

    QueryRecorder(NodeContext context, BackgroundExecutor background) {
        this.context = context;
        this.background = background;
        this.screens = new QueryStatistics(/* sweep= */ false, context.metrics());
        this.sweeps = new QueryStatistics(/* sweep= */ true, context.metrics());
        this.httpOutcomes = new HttpOutcomes(context, screens, sweeps);
    }

    OutcomeRecorder getHttpOutcomes() {
        return httpOutcomes;
    }

    @Override
    public void onQueryEnded(EndedQuery query) {
        QueryStatistics statistics = query.isSweep() ? sweeps : screens;
        Failure failure = query.getFailure();
        if (query.isPart()) {
            // The root has the outcome, and the trace of a part that succeeds.
            if (failure != null && QueryStatistics.isMiss(failure)) {
                recordMiss(query);
            } else if (failure == null) {
                statistics.recordSweptRows(
                        query.getJoinedRowCount(),
                        query.getReusedRowCount(),
                        context.loop().wallTimeMillis());
            }
            return;
        }
        if (!httpOutcomes.isHttpQuery(query.getQueryId())) {
            statistics.recordOutcome(
                    query.getElapsedNanos(), failure, context.loop().wallTimeMillis());
        }
        if (query.getReplanCount() > 0) {
            statistics.recordReplannedQuery(context.loop().wallTimeMillis());
        }
        if (failure != null && QueryStatistics.isMiss(failure)) {
            recordMiss(query);
        } else if (query.getReplanCount() > 0
                && replannedQueries.tryAdmit(context.loop().nanoTime())) {
            replannedQueries.addRecord(buildRecord(query, query.buildTrace()));
        }
    }

    /** Adds this coordinator's share of the answer to {@code request}. */
    void extendReport(AdminRequest request, NodeReport.Builder report) {
        if (request.hasStatus()) {
            long wallTimeMillis = context.loop().wallTimeMillis();
            report.addAllIntervals(screens.buildIntervals(wallTimeMillis))
                    .addAllIntervals(sweeps.buildIntervals(wallTimeMillis));
        } else if (request.hasTraces()) {
            report.addAllQueries(missedQueries.findRecords(request.getTraces(), LISTED_COUNT_PER_KIND))
                    .addAllQueries(replannedQueries.findRecords(request.getTraces(), LISTED_COUNT_PER_KIND));
            if (request.getTraces().hasQueryId()) {
                report.addAllQueries(missedParts.findRecords(request.getTraces(), LISTED_COUNT_PER_KIND));
            }
            httpOutcomes.findMisses(request.getTraces()).forEach(miss -> addHttpMiss(miss, report));
        }
    }

    /** A traced query gets the caller's latency, and keeps a failure of its own, which names the cause. */
    private static void addHttpMiss(QueryRecord miss, NodeReport.Builder report) {
        report.getQueriesBuilderList().stream()
                .filter(traced -> traced.getQueryId() == miss.getQueryId())
                .findFirst()
                .ifPresentOrElse(
                        traced -> traced.setElapsedMs(miss.getElapsedMs())
                                .setFailure(traced.hasFailure() ? traced.getFailure() : miss.getFailure()),
                        () -> report.addQueries(miss));
    }

    /**
     * Returns the newest missed and the newest answered queries among the reports, newest first, and each once. A request
     * for one query also gets the traces of its other attempts and parts.
     */
    static QueryRecords mergeRecords(TracesRequest request, List<NodeReport> reports) {
        Map<Long, List<QueryRecord>> recordsByQueryId = reports.stream()
                .flatMap(report -> report.getQueriesList().stream())
                .sorted(Comparator.comparing(
                                (QueryRecord record) -> !record.getTrace().isEmpty())
                        .thenComparing(record -> record.getRuleVersion() != 0)
                        .thenComparingDouble(QueryRecord::getElapsedMs)
                        .reversed())
                .collect(Collectors.groupingBy(QueryRecord::getQueryId));
        QueryRecords.Builder merged = QueryRecords.newBuilder();
        int[] countByKind = new int[2];
        recordsByQueryId.values().stream()
                .map(QueryRecorder::summarizeRecords)
                .sorted(Comparator.comparingLong(QueryRecord::getEndedAtMillis).reversed())
                .forEachOrdered(record -> {
                    if (countByKind[record.hasFailure() ? 1 : 0]++ < LISTED_COUNT_PER_KIND) {
                        merged.addQueries(record);
                    }
                });
        if (request.hasQueryId()) {
            recordsByQueryId.getOrDefault(request.getQueryId(), List.of()).stream()
                    .skip(1)
                    .filter(record -> !record.getTrace().isEmpty())
                    .limit(LISTED_COUNT_PER_KIND)
                    .forEachOrdered(merged::addQueries);
        }
        return merged.build();
    }

    /** Extends the first of one query's {@code records} with what the others know of the whole query. */
    private static QueryRecord summarizeRecords(List<QueryRecord> records) {
        QueryRecord.Builder summary = records.getFirst().toBuilder();
        for (QueryRecord record : records) {
            summary.setEndedAtMillis(Math.max(summary.getEndedAtMillis(), record.getEndedAtMillis()))
                    .setElapsedMs(Math.max(summary.getElapsedMs(), record.getElapsedMs()))
                    .setReplanCount(Math.max(summary.getReplanCount(), record.getReplanCount()));
            if (record.hasFailure() && !summary.hasFailure()) {
                summary.setFailure(record.getFailure());
            }
        }
        return summary.build();
    }

    private void recordMiss(EndedQuery query) {
        TraceBuffer buffer = query.isPart() ? missedParts : missedQueries;
        if (pendingLogCount == MAX_PENDING_LOG_COUNT
                || !buffer.tryAdmit(context.loop().nanoTime())) {
            unloggedMissCount++;
            return;
        }
        QueryTrace trace = query.buildTrace();
        QueryRecord record = buildRecord(query, trace);
        buffer.addRecord(record);
        long suppressedCount = unloggedMissCount;
        unloggedMissCount = 0;
        pendingLogCount++;
        background.submit(
                () -> {
                    LOG.warn(
                            "missed {} {}",
                            query.isPart() ? "part" : "query",
                            formatMiss(record, trace, suppressedCount));
                    return record;
                },
                _ -> pendingLogCount--,
                _ -> pendingLogCount--);
    }

    private QueryRecord buildRecord(EndedQuery query, QueryTrace trace) {
        QueryRecord.Builder record = QueryRecord.newBuilder()
                .setQueryId(query.getQueryId())
                .setCoordinator(context.nodeId())
                .setEndedAtMillis(context.loop().wallTimeMillis())
                .setSweep(query.isSweep())
                .setElapsedMs(query.getElapsedNanos() / 1e6)
                .setRuleVersion(query.getRuleVersion())
                .setReplanCount(query.getReplanCount())
                .setTrace(trace.toByteString());
        Failure failure = query.getFailure();
        if (failure != null) {
            record.setFailure(Failures.removeScanFields(failure));
        }
        return record.build();
    }

    private static String formatMiss(QueryRecord record, QueryTrace trace, long suppressedCount) {
        return JsonOutput.format(json -> {
            json.writeStartObject();
            json.writeStringProperty("query_id", HexFormat.of().toHexDigits(record.getQueryId()));
            json.writeStringProperty("type", record.getSweep() ? "sweep" : "screen");
            json.writeStringProperty("code", record.getFailure().getCode());
            json.writeStringProperty("message", record.getFailure().getMessage());
            json.writeNumberProperty("suppressed_count", suppressedCount);
            json.writeName("explain");
            ResultJson.writeExplanation(json, TraceCodec.decode(trace));
            json.writeEndObject();
        });
    }
}
