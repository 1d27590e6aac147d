package io.shunt.catalog.pin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Estimates when a pin round is late, as TCP estimates its retransmission timeout (RFC 6298). */
final class HedgeDelay {
    /** The limit of the exponential backoff that follows the first hedge. */
    static final long MAX_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

    private static final long MIN_MARGIN_NANOS = MILLISECONDS.toNanos(3);
    private static final int SMOOTHING_DIVISOR = 32;

    private long pacingNanos;
    private long meanNanos;
    private long deviationNanos;

    /** Sets how long a round may wait for pacing, which the samples from an idle fleet do not show. */
    void setPacingNanos(long durationNanos) {
        pacingNanos = durationNanos;
    }

    /** A sample counts as at most the current delay, so one pause does not postpone the next hedge. */
    void recordLatency(long latencyNanos) {
        long errorNanos = Math.min(latencyNanos, getDelayNanos()) - meanNanos;
        meanNanos += errorNanos / SMOOTHING_DIVISOR;
        deviationNanos += (Math.abs(errorNanos) - deviationNanos) / SMOOTHING_DIVISOR;
    }

    long getDelayNanos() {
        long minDelayNanos = Math.max(meanNanos, pacingNanos) + MIN_MARGIN_NANOS;
        return Math.min(Math.max(meanNanos + 4 * deviationNanos, minDelayNanos), MAX_RETRY_DELAY_NANOS / 2);
    }
}
