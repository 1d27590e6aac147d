package io.shunt.query.assignment;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.CoordinatorRouting;
import io.shunt.protocol.Pin;
import org.jspecify.annotations.Nullable;

/**
 * Returns the stations of a restarted loop from their substitutes one by one, because its first queries load classes, open
 * connections and run in uncompiled code. See journal/decisions/coordinator-slow-start.md.
 */
public final class SlowStart {
    private static final double MIN_DURATION_NANOS = SECONDS.toNanos(4);

    /** The duration on a loop that stays busy. The balancer then moves what the loop cannot serve. */
    private static final double MAX_DURATION_NANOS = SECONDS.toNanos(32);

    private double deferredShare = 1;

    /** -1 until the first pin. */
    private long updatedAtNanos = -1;

    /** Returns the present {@code CoordinatorStatus.deferred_share}, of a loop that has {@code load}. */
    public double updateDeferredShare(@Nullable Pin newestPin, double load, long nowNanos) {
        if (newestPin == null) {
            return deferredShare;
        }
        if (updatedAtNanos >= 0) {
            double durationNanos = load < CoordinatorRouting.BUSY_LOAD ? MIN_DURATION_NANOS : MAX_DURATION_NANOS;
            deferredShare = Math.max(0, deferredShare - (nowNanos - updatedAtNanos) / durationNanos);
        } else if (newestPin.ruleVersion() == 0) {
            // A cluster without rules has run no query, so no substitute is warmer.
            deferredShare = 0;
        }
        updatedAtNanos = nowNanos;
        return deferredShare;
    }
}
