package io.shunt.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The smoothed round trip of pings or sweeps and its mean deviation, as in TCP's retransmission timer (RFC 6298). */
final class RoundTripEstimator {
    private static final int SMOOTHING_DIVISOR = 16;
    private static final long MAX_STEP_NANOS = MILLISECONDS.toNanos(30);

    private long smoothedNanos;
    private long deviationNanos;

    /** A sample counts as at most 30 ms above the bound, so that one long pause barely moves the estimate. */
    void addSample(long roundTripNanos) {
        long errorNanos = Math.min(roundTripNanos, getBoundNanos() + MAX_STEP_NANOS) - smoothedNanos;
        smoothedNanos += errorNanos / SMOOTHING_DIVISOR;
        deviationNanos += (Math.abs(errorNanos) - deviationNanos) / SMOOTHING_DIVISOR;
    }

    long getMeanNanos() {
        return smoothedNanos;
    }

    /** Returns a round trip that a healthy coordinator seldom exceeds. */
    long getBoundNanos() {
        return smoothedNanos + 2 * deviationNanos;
    }
}
