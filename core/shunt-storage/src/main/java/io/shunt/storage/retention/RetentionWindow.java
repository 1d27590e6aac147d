package io.shunt.storage.retention;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.RetentionIncrease;
import io.shunt.protocol.wire.ScanSlice;
import io.shunt.protocol.wire.TimeRange;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The values of {@code scanned_at} that a node accepts. It consults two clocks, the wall clock and the wall time at
 * start plus the monotonic time since, and accepts what either accepts. A clock step thus refuses no valid scan.
 */
public final class RetentionWindow {
    /** How far {@code scanned_at} may be ahead of the present. A later scan would pin its segment for too long. */
    public static final long MAX_FUTURE_MILLIS = Topology.MAX_SCAN_LEAD_MILLIS;

    private final EventLoop loop;
    private final long startOffsetMillis;
    private long retentionMillis;
    private RetentionIncrease increase = RetentionIncrease.getDefaultInstance();
    private boolean isRetentionUnconfirmed;

    public RetentionWindow(EventLoop loop) {
        this.loop = loop;
        this.startOffsetMillis = loop.wallTimeMillis() - NANOSECONDS.toMillis(loop.nanoTime());
    }

    public void update(Topology topology) {
        long millis = topology.getState().getRetentionMillis();
        if (millis <= 0) {
            throw new IllegalArgumentException("retention_millis=" + millis + ", expected a positive value");
        }
        retentionMillis = millis;
        increase = topology.getState().getRetentionIncrease();
        isRetentionUnconfirmed = topology.getState().getIsRetentionUnconfirmed();
    }

    /** Keeps scans for {@code minRetentionMillis} until the next {@link #update}, if that is longer than the catalog's retention. */
    public void extendRetention(long minRetentionMillis) {
        retentionMillis = Math.max(retentionMillis, minRetentionMillis);
    }

    long getExpiredBeforeMillis(long presentMillis) {
        return Topology.computeExpiredBeforeMillis(retentionMillis, increase, presentMillis);
    }

    /** Returns the bound without the scans that count as expired only while an increase is pending. */
    long getSettledExpiryMillis(long presentMillis) {
        return Topology.computeExpiredBeforeMillis(
                retentionMillis, increase.toBuilder().clearPending().build(), presentMillis);
    }

    boolean isIncreasePending() {
        return increase.hasPending();
    }

    /** Returns whether the reports that follow a forced recovery can still raise the retention. */
    public boolean isRetentionProvisional() {
        return isRetentionUnconfirmed && increase.hasPending();
    }

    /** Returns whether {@code slice} could skip rows that expired only because this node has missed an increase of the retention. */
    public boolean isOutdatedFor(ScanSlice slice) {
        return slice.getSkipsExpiredRows() && slice.getRetentionMillis() > retentionMillis;
    }

    /** Returns false until the first {@link #update}. The cluster file's retention may have been edited, and is never used. */
    public boolean isFromCatalog() {
        return retentionMillis > 0;
    }

    /** Returns the time before which scans had expired {@code ageMillis} ago, by this node's wall clock. */
    public long getPastExpiredBeforeMillis(long ageMillis) {
        return getExpiredBeforeMillis(loop.wallTimeMillis() - ageMillis);
    }

    /** Returns the shortest retention before an increase, or 0 if there was none. */
    long getShortestRetentionMillis() {
        return increase.getShortestRetentionMillis();
    }

    public long getRetentionMillis() {
        return retentionMillis;
    }

    public long getReadGraceMillis() {
        return Topology.computeReadGraceMillis(retentionMillis);
    }

    /** Returns the wall time at start plus the monotonic time since. */
    public long getSteadyMillis() {
        return startOffsetMillis + NANOSECONDS.toMillis(loop.nanoTime());
    }

    /**
     * Returns {@link #getRange} without the times that an earlier, shorter retention has expired. Some replica may have purged
     * those, and its watermark would later drop a new scan from the others.
     */
    public TimeRange getWritableRange() {
        long presentMillis = Math.min(loop.wallTimeMillis(), getSteadyMillis());
        return getRange().toBuilder()
                .setFromNanos(MILLISECONDS.toNanos(getExpiredBeforeMillis(presentMillis)))
                .build();
    }

    /**
     * Returns whether the end of a pending increase may make {@code epochNanos} writable. After a forced recovery, the intake nodes
     * can also report a longer retention than the catalog's.
     */
    public boolean mayBecomeWritable(long epochNanos) {
        return increase.hasPending()
                && epochNanos < getWritableRange().getFromNanos()
                && (isRetentionUnconfirmed || contains(getRange(), epochNanos));
    }

    public TimeRange getRange() {
        long wallMillis = loop.wallTimeMillis();
        long steadyMillis = getSteadyMillis();
        return TimeRange.newBuilder()
                .setFromNanos(MILLISECONDS.toNanos(Math.min(wallMillis, steadyMillis) - retentionMillis))
                .setToNanos(MILLISECONDS.toNanos(Math.max(wallMillis, steadyMillis) + MAX_FUTURE_MILLIS))
                .build();
    }

    public static boolean contains(TimeRange range, long epochNanos) {
        return epochNanos >= range.getFromNanos() && epochNanos < range.getToNanos();
    }

    /** Returns the refusal of scans with these extreme times, or null if {@code range} contains both. */
    public static @Nullable Failure check(TimeRange range, long minEpochNanos, long maxEpochNanos) {
        long epochNanos = contains(range, minEpochNanos) ? maxEpochNanos : minEpochNanos;
        if (contains(range, epochNanos)) {
            return null;
        }
        return Failures.create(
                ErrorCode.OUTSIDE_RETENTION,
                "scanned_at=%s is outside retention, expected a time from %s to %s"
                        .formatted(
                                Instant.EPOCH.plusNanos(epochNanos),
                                Instant.EPOCH.plusNanos(range.getFromNanos()),
                                Instant.EPOCH.plusNanos(range.getToNanos())));
    }
}
