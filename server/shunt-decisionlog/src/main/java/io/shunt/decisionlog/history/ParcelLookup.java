package io.shunt.decisionlog.history;

import io.shunt.api.Limits;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.DecisionGap;
import io.shunt.protocol.wire.DecisionReport;
import io.shunt.protocol.wire.DecisionReports;
import io.shunt.protocol.wire.DecisionsRequest;
import io.shunt.protocol.wire.Failure;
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
    private final Consumer<Failure> onFailure;
    private long findingBytes;
    private final long fromNanos;

    /** No earlier record is certain to be found. */
    private long retainedFromNanos;

    /** A gap that ends earlier is omitted. */
    private long expiredNanos;

    private int pendingCount;
    private boolean isOverloaded;

    /** {@code coordinatorReports} have the records that were unconfirmed before this lookup. */
    ParcelLookup(
            DecisionsRequest request,
            DecisionReports coordinatorReports,
            Consumer<DecisionReports> onFinished,
            Consumer<Failure> onFailure) {
        this.onFailure = onFailure;
        this.request = request;
        this.reports = coordinatorReports.toBuilder();
        this.onFinished = onFinished;
        fromNanos = request.hasFrom() ? Rows.toEpochNanos(ScanCodec.decodeTime(request.getFrom())) : 0;
        retainedFromNanos = fromNanos;
    }

    /** {@code topology} must have been pinned after the coordinators' reports. */
    void start(Topology topology, GroupReader reader, long deadlineNanos) {
        ParcelQuery.Builder query =
                ParcelQuery.newBuilder().setParcel(request.getParcel()).setIncludesScans(request.getIsParcelLookup());
        if (request.hasFrom()) {
            query.setFrom(request.getFrom());
        }
        HistoryGaps.listLookupGaps(topology, reports.build())
                .forEach(gap -> reports.addReportsBuilder()
                        .setCoordinator(gap.coordinator())
                        .addGaps(HistoryGaps.encodeGap(gap)));
        pendingCount = 1;
        for (ReplicaGroup group : topology.getState().getGroupsList()) {
            if (!topology.isGroupEmpty(group.getId())) {
                pendingCount++;
                reader.read(group, HistoryRequest.newBuilder().setParcel(query), deadlineNanos, result -> {
                    isOverloaded |= result.isOverloaded();
                    reports.addReports(mergePages(group, result.pages()));
                    finishGroup();
                });
            }
        }
        finishGroup();
    }

    private DecisionReport.Builder mergePages(ReplicaGroup group, List<HistoryPage> pages) {
        String name = HistoryGaps.formatName(group);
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
        expiredNanos = Math.max(expiredNanos, HistoryGaps.findExpiredNanos(pages));
        long toNanos = pages.stream().mapToLong(HistoryPage::getToNanos).min().orElse(Long.MAX_VALUE);
        if (request.hasFrom() && toNanos == fromNanos) {
            Instant time = Instant.EPOCH.plusNanos(toNanos);
            report.addGaps(DecisionCodec.encodeGap(
                            time, time, "this one time has too many findings for a lookup; sweep it, or read the feed"))
                    .addGaps(createSizeGap(toNanos + 1));
        } else if (toNanos != Long.MAX_VALUE) {
            report.addGaps(createSizeGap(toNanos));
        }
        HistoryGaps.listGroupGaps(group, pages, request.hasFrom() ? Math.max(1, fromNanos) : 0)
                .forEach(gap -> report.addGaps(HistoryGaps.encodeGap(gap)));
        return report;
    }

    public static DecisionGap createSizeGap(long fromNanos) {
        return DecisionCodec.encodeGap(
                Instant.EPOCH.plusNanos(fromNanos),
                null,
                "the findings reached their size limit; search again from the gap's start");
    }

    private void finishGroup() {
        if (--pendingCount > 0) {
            return;
        }
        if (isOverloaded) {
            onFailure.accept(GroupReader.createOverloadFailure());
        } else {
            reports.getReportsBuilderList()
                    .forEach(request.getIsParcelLookup() ? this::removeExpiredGaps : this::addCoverage);
            onFinished.accept(reports.build());
        }
    }

    /** A lookup with a start reports what has expired since as a gap, so it omits only the gaps before that start. */
    private void removeExpiredGaps(DecisionReport.Builder report) {
        long startNanos = request.hasFrom() ? fromNanos : expiredNanos;
        List<DecisionGap> gaps = report.getGapsList().stream()
                .filter(gap -> !gap.hasTo() || Rows.toEpochNanos(ScanCodec.decodeTime(gap.getTo())) >= startNanos)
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
