package io.shunt.decisionlog.history;

import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.protobuf.ByteString;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.DecisionBatches;
import io.shunt.protocol.codec.DecisionCodec;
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
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Unites the rule counts of a read quorum of every replica group, and the unconfirmed records. The event loop calls it, and only the executor uses its counter and gaps. */
final class StatisticsLookup {
    private static final int MAX_KEY_COUNT = 1 << 19;

    private final StatisticsQuery query;
    private final BackgroundExecutor background;
    private final CompletableFuture<StatisticsResponse> response = new CompletableFuture<>();
    private final RuleCounter counter = new RuleCounter(MAX_KEY_COUNT);
    private final Set<ByteString> gapBatches = new LinkedHashSet<>();
    private int pendingCount;

    StatisticsLookup(StatisticsQuery query, BackgroundExecutor background) {
        this.background = background;
        this.query = query;
    }

    /** {@code topology} must have been pinned after {@code coordinatorReports}, which have the records that were unconfirmed then. The future completes on the event loop. */
    CompletableFuture<StatisticsResponse> start(
            DecisionReports coordinatorReports, Topology topology, GroupReader reader, long deadlineNanos) {
        submitStep(() -> addLoss(topology.getLastLossMillis()));
        submitStep(() -> addReports(coordinatorReports));
        pendingCount = 1;
        for (ReplicaGroup group : topology.getState().getGroupsList()) {
            if (!topology.isGroupEmpty(group.getId())) {
                pendingCount++;
                reader.read(group, HistoryRequest.newBuilder().setStatistics(query), deadlineNanos, pages -> {
                    submitStep(() -> addPages(group, pages));
                    finishGroup();
                });
            }
        }
        finishGroup();
        return response;
    }

    private void submitStep(Runnable step) {
        background.submit(Executors.callable(step, true), _ -> {}, response::completeExceptionally);
    }

    private void addLoss(long lossMillis) {
        if (lossMillis > 0) {
            addGapUpTo(FeedPoll.CATALOG_NAME, Instant.ofEpochMilli(lossMillis), FeedPoll.RECOVERY_REASON);
        }
    }

    private void addReports(DecisionReports reports) {
        var collector = new HitCollector();
        for (DecisionReport report : reports.getReportsList()) {
            report.getBatchesList().forEach(batch -> collector.addBatch(0, batch));
            report.getGapsList().forEach(gap -> addGap(report.getCoordinator(), gap));
        }
        RuleHits hits = collector.createHits();
        hits.getGapsList().forEach(gap -> addGaps(gap.getBatch()));
        var unconfirmed = new RuleCounter(MAX_KEY_COUNT);
        unconfirmed.addHits(hits, 0, query);
        counter.addSamples(unconfirmed.createSamples(MAX_KEY_COUNT), 1);
    }

    private void addPages(ReplicaGroup group, List<HistoryPage> pages) {
        String name = GroupReader.formatName(group);
        if (pages.isEmpty()) {
            addGapUpTo(
                    name, null, "fewer than read_quorum=%d replicas answered in time".formatted(group.getReadQuorum()));
            return;
        }
        for (HistoryPage page : pages) {
            counter.addSamples(DecisionCodec.decodeSamples(page.getRuleSamples()), pages.size());
            page.getRowsList().forEach(row -> addGaps(row.getBatch()));
        }
        long purgedNanos = FeedPoll.findMaximum(pages, HistoryPage::getFromNanos);
        if (query.getFromMinute() > 0 && purgedNanos > MINUTES.toNanos(query.getFromMinute())) {
            addGapUpTo(name, Instant.EPOCH.plusNanos(purgedNanos), "the retention of these records has ended");
        }
        if (pages.stream().anyMatch(HistoryPage::getLacksPurgedRows)) {
            addGapUpTo(name, null, FeedPoll.PURGED_EARLY_REASON);
        }
        long lossNanos = FeedPoll.findMaximum(pages, HistoryPage::getAcceptedLossNanos);
        if (lossNanos > 0) {
            addGapUpTo(name, Instant.EPOCH.plusNanos(lossNanos), FeedPoll.ACCEPTED_LOSS_REASON);
        }
    }

    private void addGaps(ByteString encodedBatch) {
        DecisionBatch batch = DecisionBatches.parse(encodedBatch);
        batch.getGapsList().forEach(gap -> addGap(batch.getCoordinator(), gap));
    }

    private void addGapUpTo(String source, @Nullable Instant to, String reason) {
        addGap(source, DecisionCodec.encodeGap(null, to, reason));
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
        if (--pendingCount == 0) {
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
