package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** Estimates how long screens must stay on the previous rule version for the sweeps on that version to end. */
final class HandoverEstimator {
    /** A client can hold a screen's result for about this long after the handover. */
    private static final long CLIENT_HOLD_NANOS = MILLISECONDS.toNanos(60);

    private static final long MEMORY_NANOS = SECONDS.toNanos(2);

    /** A sweep may delay a rule change by this much, or by half of its timeout if that is longer. */
    private static final long MAX_SHORT_HANDOVER_NANOS = MILLISECONDS.toNanos(250);

    private long peakNanos;
    private long peakAtNanos;

    /** Records how long a sweep ran until its rows were joined. */
    void recordSweep(long latencyNanos, long timeoutNanos, long nowNanos) {
        long handoverNanos =
                Math.clamp(latencyNanos - CLIENT_HOLD_NANOS, 0, Math.max(MAX_SHORT_HANDOVER_NANOS, timeoutNanos / 2));
        if (handoverNanos >= peakNanos || nowNanos - peakAtNanos > MEMORY_NANOS) {
            peakNanos = handoverNanos;
            peakAtNanos = nowNanos;
        }
    }

    long getHandoverNanos(long nowNanos) {
        return nowNanos - peakAtNanos > 2 * MEMORY_NANOS ? 0 : peakNanos;
    }
}
