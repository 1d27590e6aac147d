package io.shunt.query.cost;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** A smoothed latency and its mean deviation, as in TCP's retransmission timer (RFC 6298). */
public final class LatencyEstimator {
    private static final double GAIN = 1.0 / 16;
    private static final int DEVIATION_COUNT = 3;

    private double meanNanos;
    private double deviationNanos = MILLISECONDS.toNanos(1);

    /** A sample counts as at most twice the bound, so that one straggler does not hide the next. */
    public void record(double latencyNanos) {
        double errorNanos = Math.min(latencyNanos, 2 * getBoundNanos() + MILLISECONDS.toNanos(1)) - meanNanos;
        meanNanos += errorNanos * GAIN;
        deviationNanos += (Math.abs(errorNanos) - deviationNanos) * GAIN;
    }

    public double getMeanNanos() {
        return meanNanos;
    }

    /** Returns a latency that a healthy node seldom exceeds. */
    public double getBoundNanos() {
        return Math.max(0, meanNanos + DEVIATION_COUNT * deviationNanos);
    }
}
