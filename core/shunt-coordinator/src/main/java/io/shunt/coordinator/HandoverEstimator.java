package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** Estimates how long screens must stay on the previous rule version for the sweeps on that version to end. */
final class HandoverEstimator {
    /** A client can hold a screen's result for about this long after the handover. */
    private static final long CLIENT_HOLD_NANOS = MILLISECONDS.toNanos(60);

    private static final long MEMORY_NANOS = SECONDS.toNanos(2);

    /** A sweep may delay a rule change by this much whatever its deadline. */
    private static final long MAX_SHORT_HANDOVER_NANOS = MILLISECONDS.toNanos(250);

    /** A longer handover is this much shorter than the timeout of the sweep. */
    private static final long DEADLINE_MARGIN_NANOS = MILLISECONDS.toNanos(250);

    private long peakNanos;
    private long peakAtNanos;

    /** Records the predicted or actual time from the arrival of a sweep until its rows are joined. */
    void recordSweep(long latencyNanos, long timeoutNanos, long nowNanos) {
        long handoverNanos = Math.max(0, latencyNanos - CLIENT_HOLD_NANOS);
        if (handoverNanos > MAX_SHORT_HANDOVER_NANOS) {
            // A few long sweeps multiply each other's latency, and the handover ends early once they have ended.
            handoverNanos = Math.max(MAX_SHORT_HANDOVER_NANOS, timeoutNanos - DEADLINE_MARGIN_NANOS);
        }
        if (handoverNanos >= peakNanos || nowNanos - peakAtNanos > MEMORY_NANOS) {
            peakNanos = handoverNanos;
            peakAtNanos = nowNanos;
        }
    }

    long getHandoverNanos(long nowNanos) {
        return nowNanos - peakAtNanos > 2 * MEMORY_NANOS ? 0 : peakNanos;
    }
}
