package io.shunt.decisionlog.history;

import io.shunt.api.Limits;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.DecisionGap;
import io.shunt.protocol.wire.DecisionReport;
import io.shunt.protocol.wire.DecisionReports;
import io.shunt.protocol.wire.DecisionsRequest;
import io.shunt.protocol.wire.HistoryPage;
import io.shunt.protocol.wire.HistoryRequest;
import io.shunt.protocol.wire.ParcelQuery;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.storage.row.Rows;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;

/** Reads one parcel from every replica group, because a parcel passes many stations. Only the event loop calls it. */
public final class ParcelLookup {

    private static final long MAX_FINDING_BYTES = Limits.MAX_REQUEST_BYTES / 4;

    private final DecisionsRequest request;
    private final DecisionReports.Builder reports;
    private final Consumer<DecisionReports> onFinished;
    private long findingBytes;
    private long retainedFromNanos;
    private int pendingCount;

    /** {@code coordinatorReports} have the records that were unconfirmed before this lookup. */
    ParcelLookup(DecisionsRequest request, DecisionReports coordinatorReports, Consumer<DecisionReports> onFinished) {
        this.request = request;
        this.reports = coordinatorReports.toBuilder();
        this.onFinished = onFinished;
    }

    /** {@code topology} must have been pinned after the coordinators' reports. */
    void start(Topology topology, GroupReader reader, long deadlineNanos) {
        ParcelQuery.Builder query =
                ParcelQuery.newBuilder().setParcel(request.getParcel()).setIncludesScans(request.getIsParcelLookup());
        if (request.hasFrom()) {
            query.setFrom(request.getFrom());
            retainedFromNanos = Rows.toEpochNanos(ScanCodec.decodeTime(request.getFrom()));
        }
        if (topology.getLastLossMillis() > 0) {
            reports.addReportsBuilder()
                    .setCoordinator(FeedPoll.CATALOG_NAME)
                    .addGaps(DecisionCodec.encodeGap(
                            null, Instant.ofEpochMilli(topology.getLastLossMillis()), FeedPoll.RECOVERY_REASON));
        }
        pendingCount = 1;
        for (ReplicaGroup group : topology.getState().getGroupsList()) {
            if (!topology.isGroupEmpty(group.getId())) {
                pendingCount++;
                reader.read(group, HistoryRequest.newBuilder().setParcel(query), deadlineNanos, pages -> {
                    reports.addReports(mergePages(group, pages));
                    finishGroup();
                });
            }
        }
        finishGroup();
    }

    private DecisionReport.Builder mergePages(ReplicaGroup group, List<HistoryPage> pages) {
        String name = GroupReader.formatName(group);
        if (pages.isEmpty()) {
            return DecisionCodec.createEmptyReport(
                    name, "fewer than read_quorum=%d replicas answered".formatted(group.getReadQuorum()));
        }
        DecisionReport.Builder report = DecisionReport.newBuilder()
                .setCoordinator(name)
                .addAllScans(pages.stream()
                        .flatMap(page -> page.getScansList().stream())
                        .distinct()
                        .toList())
                .addAllBatches(pages.stream()
                        .flatMap(page -> page.getRowsList().stream())
                        .map(HistoryPage.Row::getBatch)
                        .distinct()
                        .toList());
        int byteCount = report.build().getSerializedSize();
        if (findingBytes + byteCount > MAX_FINDING_BYTES) {
            return DecisionCodec.createEmptyReport(
                    name,
                    "the findings of all groups exceed size_bytes=%d; search from a later time, or read the feed"
                            .formatted(MAX_FINDING_BYTES));
        }
        findingBytes += byteCount;
        pages.forEach(page -> retainedFromNanos = Math.max(retainedFromNanos, page.getFromNanos()));
        long toNanos = pages.stream().mapToLong(HistoryPage::getToNanos).min().orElseThrow();
        if (toNanos != Long.MAX_VALUE) {
            report.addGaps(createSizeGap(toNanos));
        }
        if (pages.stream().anyMatch(HistoryPage::getLacksPurgedRows)) {
            report.addGaps(DecisionCodec.encodeGap(null, null, FeedPoll.PURGED_EARLY_REASON));
        }
        long lossNanos = FeedPoll.findMaximum(pages, HistoryPage::getAcceptedLossNanos);
        if (lossNanos > 0) {
            report.addGaps(
                    DecisionCodec.encodeGap(null, Instant.EPOCH.plusNanos(lossNanos), FeedPoll.ACCEPTED_LOSS_REASON));
        }
        return report;
    }

    public static DecisionGap createSizeGap(long fromNanos) {
        return DecisionCodec.encodeGap(
                Instant.EPOCH.plusNanos(fromNanos),
                null,
                "the findings reached their size limit; search again from the gap's start");
    }

    private void finishGroup() {
        if (--pendingCount == 0) {
            reports.getReportsBuilderList()
                    .forEach(request.getIsParcelLookup() ? this::removeExpiredGaps : this::addCoverage);
            onFinished.accept(reports.build());
        }
    }

    private void removeExpiredGaps(DecisionReport.Builder report) {
        List<DecisionGap> gaps = report.getGapsList().stream()
                .filter(gap ->
                        !gap.hasTo() || Rows.toEpochNanos(ScanCodec.decodeTime(gap.getTo())) >= retainedFromNanos)
                .toList();
        report.clearGaps().addAllGaps(gaps);
    }

    /** Only the report of a coordinator that has answered is finished. */
    private void addCoverage(DecisionReport.Builder report) {
        Instant retainedFrom = Instant.EPOCH.plusNanos(retainedFromNanos);
        Instant legacyEnd = ScanCodec.decodeTime(report.getLegacyEnd());
        if (report.getFinished() && !report.hasLegacyEnd()) {
            report.setFrom(ScanCodec.encodeTime(retainedFrom));
        } else if (report.hasFrom()
                && ScanCodec.decodeTime(report.getFrom()).isBefore(retainedFrom)
                && legacyEnd.isBefore(retainedFrom)) {
            report.addGaps(DecisionCodec.encodeGap(
                    legacyEnd, retainedFrom, "the retention of the records since the upgrade has ended"));
        }
    }
}
