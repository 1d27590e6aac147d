package io.shunt.decisionlog;

import io.shunt.protocol.runtime.EventLoop;
import org.jspecify.annotations.Nullable;
import io.shunt.storage.retention.RetentionWindow;
import io.shunt.protocol.wire.TimeRange;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Chooses the feed times of one event loop's rows. It follows the wall clock, and for a while after the replicas have refused a
 * time, their clock or horizon. So a wrong clock costs a retry, and loses no record.
 */
final class FeedClock {
    private static final long OFFSET_LIFETIME_NANOS = SECONDS.toNanos(10);
    /** A reader raises the horizon at the pace of its clock, in steps that this exceeds. */
    private static final long MARGIN_NANOS = MILLISECONDS.toNanos(500);

    private final EventLoop loop;
    private long offsetNanos;
    private long offsetExpiryNanos;
    private int rowCount;
    private @Nullable TimeRange openRange;

    FeedClock(EventLoop loop) {
        this.loop = loop;
    }

    /** The rows of one millisecond get different times, so that a page of the feed can end between them. */
    long createFeedNanos() {
        if (loop.nanoTime() >= offsetExpiryNanos) {
            offsetNanos = 0;
        }
        return MILLISECONDS.toNanos(loop.wallTimeMillis()) + offsetNanos + (rowCount++ & 0xFFFF);
    }

    /** One replica's refusal changes nothing yet, because the others may confirm the row. */
    void recordRefusal(TimeRange range) {
        openRange = range;
    }

    void recordFailure() {
        TimeRange range = openRange;
        openRange = null;
        long feedNanos = createFeedNanos();
        if (range != null && (feedNanos < range.getFromNanos() || feedNanos >= range.getToNanos())) {
            long replicaNanos = range.getToNanos() - MILLISECONDS.toNanos(RetentionWindow.MAX_FUTURE_MILLIS);
            offsetNanos = Math.max(replicaNanos, range.getFromNanos() + MARGIN_NANOS) - MILLISECONDS.toNanos(loop.wallTimeMillis());
            offsetExpiryNanos = loop.nanoTime() + OFFSET_LIFETIME_NANOS;
        }
    }
}
