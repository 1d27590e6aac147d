package io.shunt.catalog.pin;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Estimates when a pin round is late, from the lower quartile of the latency. A mean and a deviation would grow with the stalls that a hedge
 * is meant to avoid.
 */
final class HedgeDelay {
    /** The limit of the exponential backoff that follows the first hedge. */
    static final long MAX_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

    private static final long MAX_DELAY_NANOS = MAX_RETRY_DELAY_NANOS / 2;
    private static final long MIN_MARGIN_NANOS = MILLISECONDS.toNanos(3);
    private static final long MIN_STEP_NANOS = MICROSECONDS.toNanos(100);
    private static final int STEP_DIVISOR = 16;

    private long pacingNanos;
    private long quartileNanos;

    /** Sets how long a round may wait for pacing, which the samples from an idle fleet do not show. */
    void setPacingNanos(long durationNanos) {
        pacingNanos = durationNanos;
    }

    /** Moves the estimate one step towards the sample, however far away that is. Steps down are three times as long. */
    void recordLatency(long latencyNanos) {
        long stepNanos = Math.max(MIN_STEP_NANOS, quartileNanos / STEP_DIVISOR);
        quartileNanos += Math.clamp(Math.min(latencyNanos, MAX_DELAY_NANOS) - quartileNanos, -3 * stepNanos, stepNanos);
    }

    long getDelayNanos() {
        long marginNanos = Math.max(quartileNanos / 4, MIN_MARGIN_NANOS);
        return Math.min(Math.max(quartileNanos + pacingNanos * 3 / 4, pacingNanos) + marginNanos, MAX_DELAY_NANOS);
    }
}
