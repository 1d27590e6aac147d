package io.shunt.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.shunt.protocol.SliceSource.RowVisitor;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.KeyedScan;
import io.shunt.protocol.wire.RowCursor;
import io.shunt.protocol.wire.RowPage;
import io.shunt.protocol.wire.RowQuery;
import io.shunt.protocol.wire.ScanDigest;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.ScanSlice;
import io.shunt.protocol.wire.TimeRange;
import io.shunt.storage.row.Rows;
import io.shunt.storage.store.Bucket;
import io.shunt.storage.store.PageReader;
import io.shunt.storage.store.ScanStore;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers the reads of sweeps and recalls on an intake node, and refuses those whose rows may have expired. */
final class ReadHandler {
    private final ScanStore store;
    private final Function<ScanRange, @Nullable GroupReplica> findReadableReplica;

    ReadHandler(ScanStore store, Function<ScanRange, @Nullable GroupReplica> findReadableReplica) {
        this.store = store;
        this.findReadableReplica = findReadableReplica;
    }

    /** Without a {@code visitor}, the page has the rows. */
    void readPage(ScanSlice slice, @Nullable RowVisitor visitor, Consumer<ScanPage> onPage) {
        GroupReplica replica = findReadableReplica.apply(slice.getRange());
        RowQuery.Builder query = replica == null ? null : createQuery(slice.getRange(), replica);
        if (replica == null || query == null || store.window.isOutdatedFor(slice)) {
            onPage.accept(createEmptyPage(ScanPage.Status.UNAVAILABLE));
            return;
        }
        // A fast wall clock may cause a refusal, but no omission: only the watermark proves that a row has expired.
        long fromNanos = slice.getSkipsExpiredRows()
                ? Math.max(query.getRange().getFromNanos(), SECONDS.toNanos(store.state.getWatermarkSecond()))
                : query.getRange().getFromNanos();
        if (!slice.getSkipsExpiredRows()
                && fromNanos
                        < store.getAcceptedRange().getFromNanos()
                                - MILLISECONDS.toNanos(store.window.getReadGraceMillis())) {
            onPage.accept(createEmptyPage(ScanPage.Status.OUTSIDE_RETENTION));
            return;
        }
        TimeRange requestedRange = query.getRange();
        query.setPartitionMask(slice.getPartitionMask())
                .setPartitionIndex(slice.getPartitionIndex())
                .getRangeBuilder()
                .setFromNanos(fromNanos);
        var priority = slice.hasRequiredFrom() ? PageReader.Priority.JOB : PageReader.Priority.QUERY;
        replica.responder.readPage(query.build(), visitor, priority, page -> {
            ScanPage.Status refusal = store.purgePolicy.checkRange(requestedRange, slice.getSkipsExpiredRows());
            if (refusal != null) {
                onPage.accept(createEmptyPage(refusal));
            } else if (hasPurgedRequiredRows(slice)) {
                onPage.accept(createEmptyPage(ScanPage.Status.OUTSIDE_RETENTION));
            } else if (Rows.toEpochSecond(fromNanos) < store.state.getWatermarkSecond()) {
                // A job may skip these rows, so its read succeeds when it is repeated.
                onPage.accept(createEmptyPage(
                        slice.hasRequiredFrom() ? ScanPage.Status.BUSY : ScanPage.Status.OUTSIDE_RETENTION));
            } else if (page == null || findReadableReplica.apply(slice.getRange()) == null) {
                onPage.accept(createEmptyPage(
                        replica.responder.isBusy(query.build()) ? ScanPage.Status.BUSY : ScanPage.Status.UNAVAILABLE));
            } else {
                ScanPage.Builder result = ScanPage.newBuilder()
                        .setStatus(page.hasNextCursor() ? ScanPage.Status.PARTIAL : ScanPage.Status.COMPLETE)
                        .setNextCursor(page.getNextCursor().toByteString());
                onPage.accept(visitor == null ? addRows(result, page) : result.build());
            }
        });
    }

    private boolean hasPurgedRequiredRows(ScanSlice slice) {
        if (!slice.hasRequiredFrom()) {
            return false;
        }
        TimeRange range = toTimeRange(slice.getRange());
        long requiredNanos = Rows.toEpochNanos(ScanCodec.decodeTime(slice.getRequiredFrom()));
        if (slice.hasJobAgeMillis()) {
            // The leader's clock may have been ahead. A replica whose own is behind also purges later.
            requiredNanos = Math.min(
                    requiredNanos,
                    MILLISECONDS.toNanos(store.window.getPastExpiredBeforeMillis(slice.getJobAgeMillis())));
        }
        long fromNanos = Math.max(range.getFromNanos(), requiredNanos);
        return fromNanos < range.getToNanos()
                && store.purgePolicy.checkRange(
                                range.toBuilder().setFromNanos(fromNanos).build(), /* skipsExpiredRows= */ false)
                        != null;
    }

    /** The index has a digest of the durable rows of each second, for all stations together. */
    @Nullable
    ScanDigest findDigest(ScanSlice slice) {
        ScanRange range = slice.getRange();
        GroupReplica replica = findReadableReplica.apply(range);
        if (replica == null
                || store.purgePolicy.checkRange(toTimeRange(range), /* skipsExpiredRows= */ false) != null
                || store.writer.hasUnwrittenRowsToRead()
                || slice.getPartitionMask() != 0
                || range.getFrom().getNano() != 0
                || range.getTo().getNano() != 0
                || !range.getStationsList().containsAll(replica.group.getStationsList())
                || range.getFrom().getEpochSecond()
                        <= Rows.toEpochSecond(store.getAcceptedRange().getFromNanos())) {
            return null;
        }
        var total = new Bucket();
        for (Map.Entry<Long, Bucket> entry : store.index
                .getBuckets(range.getGroupId())
                .listBuckets(range.getFrom().getEpochSecond(), range.getTo().getEpochSecond())) {
            Bucket bucket = entry.getValue();
            if (bucket.cachedRows != null) {
                return null;
            }
            total.merge(bucket);
        }
        return ScanDigest.newBuilder()
                .setRowCount(total.getScanCount())
                .setKeyHighSum(total.getScanKeySum())
                .build();
    }

    private static TimeRange toTimeRange(ScanRange range) {
        return TimeRange.newBuilder()
                .setFromNanos(Rows.toEpochNanos(ScanCodec.decodeTime(range.getFrom())))
                .setToNanos(Rows.toEpochNanos(ScanCodec.decodeTime(range.getTo())))
                .build();
    }

    /** Returns null if the range names a station of another group, or if its cursor is malformed. */
    private static RowQuery.@Nullable Builder createQuery(ScanRange range, GroupReplica replica) {
        RowQuery.Builder query = RowQuery.newBuilder().setRange(toTimeRange(range));
        for (String station : range.getStationsList()) {
            int stationIndex = replica.group.getStationsList().indexOf(station);
            if (stationIndex < 0) {
                return null;
            }
            query.addStationIndexes(stationIndex);
        }
        if (range.getCursor().isEmpty()) {
            return query;
        }
        try {
            return query.setCursor(RowCursor.parseFrom(range.getCursor()));
        } catch (InvalidProtocolBufferException _) {
            return null;
        }
    }

    private static ScanPage addRows(ScanPage.Builder result, RowPage page) {
        Rows.visitRows(
                page.getRows().toByteArray(),
                (keyHigh, keyLow, bytes, payloadOffset, payloadLength) -> result.addRows(KeyedScan.newBuilder()
                        .setKeyHigh(keyHigh)
                        .setKeyLow(keyLow)
                        .setPayload(UnsafeByteOperations.unsafeWrap(bytes, payloadOffset, payloadLength))));
        return result.build();
    }

    private static ScanPage createEmptyPage(ScanPage.Status status) {
        return ScanPage.newBuilder().setStatus(status).build();
    }
}
