package io.shunt.decisionlog.history;

import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.protobuf.ByteString;
import io.shunt.api.DecisionHistory;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.DecisionBatches;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.wire.DecisionBatch;
import io.shunt.protocol.wire.DecisionGap;
import io.shunt.protocol.wire.DecisionReport;
import io.shunt.protocol.wire.DecisionReports;
import io.shunt.protocol.wire.HistoryPage;
import io.shunt.protocol.wire.HistoryRequest;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.RuleHits;
import io.shunt.protocol.wire.StatisticsQuery;
import io.shunt.protocol.wire.StatisticsResponse;
import io.shunt.storage.row.Rows;
import io.shunt.storage.statistics.HitCollector;
import io.shunt.storage.statistics.RuleCounter;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;

/** Unites the rule counts of a read quorum of every replica group, and the unconfirmed records. The event loop calls it, and only the executor uses its counter and gaps. */
final class StatisticsLookup {
    private static final int MAX_KEY_COUNT = 1 << 19;

    /** About the ratio of a counter and its decoded samples to one encoded page. */
    private static final int HEAP_BYTES_PER_PAGE_BYTE = 4;

    /** The heap that the running lookups of one event loop hold. A lookup that runs alone may exceed the limit. */
    static final class Memory {
        private static final long MAX_BYTES = 256 << 20;

        private long reservedBytes;
    }

    private final Memory memory;
    private final StatisticsQuery query;
    private final BackgroundExecutor background;
    private final CompletableFuture<StatisticsResponse> response = new CompletableFuture<>();
    private final RuleCounter counter = new RuleCounter(MAX_KEY_COUNT);
    private final Set<ByteString> gapBatches = new LinkedHashSet<>();
    private int pendingCount;
    private long reservedBytes;

    StatisticsLookup(StatisticsQuery query, BackgroundExecutor background, Memory memory) {
        this.memory = memory;
        this.background = background;
        this.query = query;
    }

    /** {@code topology} must have been pinned after {@code coordinatorReports}, which have the records that were unconfirmed then. The future completes on the event loop. */
    CompletableFuture<StatisticsResponse> start(
            DecisionReports coordinatorReports, Topology topology, GroupReader reader, long deadlineNanos) {
        submitStep(
                () -> HistoryGaps.listLookupGaps(topology, coordinatorReports).forEach(this::addGap));
        submitStep(() -> addReports(coordinatorReports));
        pendingCount = 1;
        for (ReplicaGroup group : topology.getState().getGroupsList()) {
            if (!topology.isGroupEmpty(group.getId())) {
                pendingCount++;
                reader.read(group, HistoryRequest.newBuilder().setStatistics(query), deadlineNanos, result -> {
                    addResult(group, result);
                    finishGroup();
                });
            }
        }
        finishGroup();
        return response.whenComplete((_, _) -> memory.reservedBytes -= reservedBytes);
    }

    /** The groups mostly count the same rules, so the largest page determines the size of the counter. */
    private void addResult(ReplicaGroup group, GroupReader.Result result) {
        long pageBytes = result.pages().stream()
                .mapToLong(page -> page.getRuleSamples().size())
                .max()
                .orElse(0);
        long addedBytes = Math.max(0, HEAP_BYTES_PER_PAGE_BYTE * pageBytes - reservedBytes);
        if (result.isOverloaded()) {
            response.completeExceptionally(Failures.toException(GroupReader.createOverloadFailure()));
        } else if (addedBytes > 0
                && memory.reservedBytes > reservedBytes
                && memory.reservedBytes + addedBytes > Memory.MAX_BYTES) {
            response.completeExceptionally(new ShuntException(
                    ErrorCode.OVERLOADED,
                    "cause=memory: reads of rule statistics hold reserved_bytes=%d".formatted(memory.reservedBytes)));
        } else if (!response.isDone()) {
            reservedBytes += addedBytes;
            memory.reservedBytes += addedBytes;
            submitStep(() -> addPages(group, result.pages()));
        }
    }

    private void submitStep(Runnable step) {
        background.submit(Executors.callable(step, true), _ -> {}, response::completeExceptionally);
    }

    private void addReports(DecisionReports reports) {
        var collector = new HitCollector();
        for (DecisionReport report : reports.getReportsList()) {
            report.getBatchesList().forEach(batch -> collector.addBatch(0, batch));
            report.getGapsList().forEach(gap -> addGap(report.getCoordinator(), gap));
        }
        RuleHits hits = collector.createHits();
        HitCollector.listGaps(hits, 0, query).forEach(this::addGaps);
        var unconfirmed = new RuleCounter(MAX_KEY_COUNT);
        unconfirmed.addHits(hits, 0, query);
        counter.addSamples(unconfirmed.createSamples(MAX_KEY_COUNT), 1);
    }

    private void addPages(ReplicaGroup group, List<HistoryPage> pages) {

        for (HistoryPage page : pages) {
            counter.addSamples(DecisionCodec.decodeSamples(page.getRuleSamples()), pages.size());
            page.getRowsList().forEach(row -> addGaps(row.getBatch()));
        }
        HistoryGaps.listGroupGaps(group, pages, MINUTES.toNanos(query.getFromMinute()))
                .forEach(this::addGap);
    }

    private void addGaps(ByteString encodedBatch) {
        DecisionBatch batch = DecisionBatches.parse(encodedBatch);
        batch.getGapsList().forEach(gap -> addGap(batch.getCoordinator(), gap));
    }

    private void addGap(DecisionHistory.Gap gap) {
        addGap(gap.coordinator(), HistoryGaps.encodeGap(gap));
    }

    /** Ignores a gap outside the query's minutes. */
    private void addGap(String source, DecisionGap gap) {
        long fromNanos = Rows.toEpochNanos(ScanCodec.decodeTime(gap.getFrom()));
        long toNanos = gap.hasTo() ? Rows.toEpochNanos(ScanCodec.decodeTime(gap.getTo())) : Long.MAX_VALUE;
        if (fromNanos < MINUTES.toNanos(query.getToMinute()) && toNanos >= MINUTES.toNanos(query.getFromMinute())) {
            gapBatches.add(DecisionBatches.encodeGapBatch(source, gap));
        }
    }

    private void finishGroup() {
        if (--pendingCount == 0 && !response.isDone()) {
            background.submit(this::createResponse, response::complete, response::completeExceptionally);
        }
    }

    private StatisticsResponse createResponse() {
        return StatisticsResponse.newBuilder()
                .setRuleCounts(DecisionCodec.encodeSamples(counter.createCounts()))
                .addAllGapBatches(gapBatches)
                .setIsEstimated(counter.isEstimated())
                .build();
    }
}
