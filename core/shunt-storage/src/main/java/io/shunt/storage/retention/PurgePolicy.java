package io.shunt.storage.retention;

import io.shunt.protocol.wire.RetentionReport;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.TimeRange;
import io.shunt.storage.row.Rows;
import io.shunt.storage.store.Blocks;
import io.shunt.storage.store.ScanStore;
import io.shunt.storage.store.Segment;
import java.time.Instant;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides when a segment may be purged, and which reads a purge has made incomplete. */
public final class PurgePolicy {
    private static final long UNBOUNDED_NANOS = Rows.toEpochNanos(Instant.MAX);

    private final RetentionWindow window;
    private final PeerClocks clocks;
    private final Supplier<Watermark> getWatermark;

    public PurgePolicy(RetentionWindow window, PeerClocks clocks, Supplier<Watermark> getWatermark) {
        this.window = window;
        this.clocks = clocks;
        this.getWatermark = getWatermark;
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

    /** Returns whether a watermark of {@code epochSecond} is premature, and the retention before an increase explains it. */
    public boolean hasMissedIncrease(long epochSecond) {
        long shortestMillis = window.getShortestRetentionMillis();
        return shortestMillis > 0
                && isPremature(epochSecond)
                && epochSecond <= toSecond(clocks.getPresentMillis() - shortestMillis);
    }

    /** Returns whether only the end of a pending increase can tell if a peer's purge up to {@code unpinnedSecond} was premature. */
    public boolean isPurgeUndecided(long unpinnedSecond) {
        return window.isIncreasePending()
                && !isPremature(unpinnedSecond)
                && unpinnedSecond
                        > Math.max(getSettledSecond(), getWatermark.get().getSecond());
    }

    /** Returns {@code other} without the purges of a peer that has missed an increase. */
    public Watermark limitToExpiredRows(Watermark other) {
        return hasMissedIncrease(other.getSecond()) ? other.selectBefore(getRetainedSecond()) : other;
    }

    /** Returns whether inheriting {@code other} would make this store refuse reads of rows whose retention has not ended. */
    public boolean coversUnexpiredRows(Watermark other) {
        return coversRowsFrom(other, getRetainedSecond());
    }

    /** As {@link #coversUnexpiredRows}, but also for the rows that only an earlier, shorter retention has expired. */
    public boolean coversRowsInRetention(Watermark other) {
        return coversRowsFrom(other, toSecond(clocks.getPresentMillis() - window.getRetentionMillis()));
    }

    private boolean coversRowsFrom(Watermark other, long fromSecond) {
        Watermark watermark = getWatermark.get();
        long laterSecond = Math.max(fromSecond, watermark.getSecond());
        return other.getSecond() > laterSecond
                || (isRecentlyLowered(other)
                        && other.getPurgedSeconds()
                                .subtract(watermark.getPurgedSeconds())
                                .overlaps(laterSecond, Long.MAX_VALUE));
    }

    /** Returns the second before which rows have expired by this node's clock and by the majority's, if it knows one. */
    public long getAgreedExpirySecond() {
        long majorityMillis = clocks.getMajorityMillis();
        long ownSecond = Rows.toEpochSecond(window.getRange().getFromNanos());
        return majorityMillis == 0
                ? ownSecond
                : Math.min(ownSecond, toSecond(majorityMillis - window.getRetentionMillis()));
    }

    /**
     * Returns what the catalog leader needs to end an increase, or null while the store has purged rows that the clocks call
     * unexpired. The clocks may be behind, and the bound would then omit those rows.
     *
     * @param isRetentionUnconfirmed whether the catalog may have forgotten the retention by which this store has purged
     * @param unpinnedSecond the watermark after this store's last purge without a pin
     */
    public RetentionReport.@Nullable Builder describePurges(boolean isRetentionUnconfirmed, long unpinnedSecond) {
        Watermark watermark = getWatermark.get();
        long maxSecond = isRetentionUnconfirmed ? toSecond(clocks.getPresentMillis()) : getRetainedSecond();
        if (watermark.getSecond() > maxSecond || isPurgedEarly(watermark, maxSecond, Long.MAX_VALUE)) {
            return null;
        }
        long purgedSecond = Math.max(
                watermark.getSecond(),
                watermark.getPurgedSeconds().selectRange(0, maxSecond).getToSecond());
        RetentionReport.Builder report =
                RetentionReport.newBuilder().setExpiredBeforeMillis(1_000 * getRetainedSecond());
        if (hasMissedIncrease(unpinnedSecond)) {
            // The store counts as a lost disk, and will take its peers' watermark.
            return report;
        }
        return unpinnedSecond == watermark.getSecond() && unpinnedSecond > getSettledSecond()
                ? report.setUnpinnedBeforeMillis(1_000 * purgedSecond)
                : report.setPurgedBeforeMillis(1_000 * purgedSecond);
    }

    /** Returns why the store's rows in {@code range} may be incomplete, or null if no purge affects the read. */
    public ScanPage.@Nullable Status checkRange(TimeRange range, boolean skipsExpiredRows) {
        long fromSecond = Rows.toEpochSecond(range.getFromNanos());
        Watermark watermark = getWatermark.get();
        SecondSet purgedSeconds = watermark.getPurgedSeconds();
        if (fromSecond >= Math.max(watermark.getSecond(), purgedSeconds.getToSecond())) {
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
                        || purgedSeconds.overlaps(fromSecond, Math.min(toSecond, retainedSecond)))) {
            return ScanPage.Status.OUTSIDE_RETENTION;
        }
        return retainedFromSecond < Math.min(toSecond, watermark.getSecond())
                        || isPurgedEarly(watermark, retainedFromSecond, toSecond)
                ? ScanPage.Status.PURGED_EARLY
                : null;
    }

    /** Returns null unless sweeps of the present are refused. */
    public @Nullable String getUnreadyReason() {
        long presentSecond = toSecond(clocks.getPresentMillis());
        Watermark watermark = getWatermark.get();
        return isPurgedEarly(watermark, presentSecond, presentSecond + 1)
                ? ("scans up to scanned_at=%s were purged, which is later than the clocks say; correct the clocks, "
                                + "or create the file scans/%s on every replica and restart to accept the loss")
                        .formatted(
                                Instant.ofEpochSecond(
                                        watermark.getPurgedSeconds().getToSecond()),
                                ScanStore.ACCEPT_LOSS_FILE_NAME)
                : null;
    }

    private boolean isPurgedEarly(Watermark watermark, long fromSecond, long toSecond) {
        return isRecentlyLowered(watermark)
                && watermark.getPurgedSeconds().overlaps(Math.max(fromSecond, watermark.getSecond()), toSecond);
    }

    /** A purge stops counting once every scan that was valid when the watermark was lowered has expired. */
    private boolean isRecentlyLowered(Watermark watermark) {
        return isPremature(watermark.getLoweredAtSecond() + toSecond(RetentionWindow.MAX_FUTURE_MILLIS) + 1);
    }

    private long getRetainedSecond() {
        return toSecond(window.getExpiredBeforeMillis(clocks.getPresentMillis()));
    }

    private long getSettledSecond() {
        return toSecond(window.getSettledExpiryMillis(clocks.getPresentMillis()));
    }

    private long getReadableMillis() {
        return window.getRetentionMillis() + window.getReadGraceMillis();
    }

    private static long toSecond(long millis) {
        return Math.floorDiv(millis, 1_000);
    }
}
