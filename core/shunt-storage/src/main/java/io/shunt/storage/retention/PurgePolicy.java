package io.shunt.storage.retention;

import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.SecondRange;
import io.shunt.protocol.wire.TimeRange;
import io.shunt.storage.row.Rows;
import io.shunt.storage.store.Blocks;
import io.shunt.storage.store.ScanStore;
import io.shunt.storage.store.Segment;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Decides when a segment may be purged, and which reads a purge has made incomplete. */
public final class PurgePolicy {
    private static final long UNBOUNDED_NANOS = Rows.toEpochNanos(Instant.MAX);

    private final RetentionWindow window;
    private final PeerClocks clocks;
    private final Watermark watermark;

    public PurgePolicy(RetentionWindow window, PeerClocks clocks, Watermark watermark) {
        this.window = window;
        this.clocks = clocks;
        this.watermark = watermark;
    }

    /**
     * A segment expires only if the wall clock, the store's uptime and the other nodes' clocks all say so. One wrong clock
     * can thus delay a purge, but never advance it. The other clocks delay it by at most the lead that a scan can have.
     */
    public boolean isExpired(Segment segment, Blocks.Timestamp now) {
        // The watermark is rounded up to a second, which must have expired by uptime too.
        long expiredUptimeMillis = now.uptimeMillis() - getReadableMillis() - 1_000;
        return segment.maxEpochSecond < toSecond(now.wallTimeMillis() - getReadableMillis())
                && segment.newestRowUptimeMillis < expiredUptimeMillis
                && (segment.maxEpochSecond < toSecond(clocks.getMajorityMillis() - getReadableMillis())
                        || segment.lastUptimeMillis + RetentionWindow.MAX_FUTURE_MILLIS < expiredUptimeMillis);
    }

    public boolean isInFuture(long epochSecond) {
        return epochSecond > toSecond(clocks.getPresentMillis());
    }

    /** Returns whether a watermark of {@code epochSecond} covers rows whose retention has not ended. */
    public boolean isPremature(long epochSecond) {
        return epochSecond > getRetainedSecond();
    }

    /** Returns why the store's rows in {@code range} may be incomplete, or null if no purge affects the read. */
    public ScanPage.@Nullable Status checkRange(TimeRange range, boolean skipsExpiredRows) {
        long fromSecond = Rows.toEpochSecond(range.getFromNanos());
        SecondRange purgedRange = watermark.getHistory().getPurgedRange();
        if (fromSecond >= Math.max(watermark.getSecond(), purgedRange.getToSecond())) {
            return null;
        }
        // A range without an end selects the scans that are valid now.
        long toSecond = range.getToNanos() == UNBOUNDED_NANOS
                ? toSecond(clocks.getPresentMillis() + RetentionWindow.MAX_FUTURE_MILLIS)
                : Rows.toEpochSecond(range.getToNanos() - 1) + 1;
        long retainedSecond = getRetainedSecond();
        long retainedFromSecond = Math.max(fromSecond, retainedSecond);
        if (!skipsExpiredRows
                && (fromSecond < watermark.getSecond()
                        || Watermark.overlaps(purgedRange, fromSecond, Math.min(toSecond, retainedSecond)))) {
            return ScanPage.Status.OUTSIDE_RETENTION;
        }
        return retainedFromSecond < Math.min(toSecond, watermark.getSecond())
                        || isPurgedAboveWatermark(retainedFromSecond, toSecond)
                ? ScanPage.Status.PURGED_EARLY
                : null;
    }

    /** Returns null unless sweeps of the present are refused. */
    public @Nullable String getUnreadyReason() {
        long presentSecond = toSecond(clocks.getPresentMillis());
        return isPurgedAboveWatermark(presentSecond, presentSecond + 1)
                ? ("scans up to scanned_at=%s were purged, which is later than the clocks say; correct the clocks, "
                                + "or create the file scans/%s on every replica and restart to accept the loss")
                        .formatted(
                                Instant.ofEpochSecond(
                                        watermark.getHistory().getPurgedRange().getToSecond()),
                                ScanStore.ACCEPT_LOSS_FILE_NAME)
                : null;
    }

    /** The purge stops counting once every scan that was valid when the watermark was lowered has expired. */
    private boolean isPurgedAboveWatermark(long fromSecond, long toSecond) {
        return isPremature(
                        watermark.getHistory().getLoweredAtSecond() + toSecond(RetentionWindow.MAX_FUTURE_MILLIS) + 1)
                && Watermark.overlaps(watermark.getHistory().getPurgedRange(), fromSecond, toSecond);
    }

    private long getRetainedSecond() {
        return toSecond(window.getExpiredBeforeMillis(clocks.getPresentMillis()));
    }

    private long getReadableMillis() {
        return window.getRetentionMillis() + window.getReadGraceMillis();
    }

    private static long toSecond(long millis) {
        return Math.floorDiv(millis, 1_000);
    }
}
