package io.shunt.query.cost;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** A smoothed latency and its mean deviation, as in TCP's retransmission timer (RFC 6298). */
public final class LatencyEstimator {
    private static final int DEVIATION_COUNT = 3;

    private double meanNanos;
    private double deviationNanos = MILLISECONDS.toNanos(1);

    /** A sample counts as at most twice the bound, so that one straggler does not hide the next. */
    public void record(double latencyNanos) {
        double errorNanos = Math.min(latencyNanos, 2 * getBoundNanos() + MILLISECONDS.toNanos(1)) - meanNanos;
        meanNanos = Estimates.updateSlow(meanNanos, meanNanos + errorNanos);
        deviationNanos = Estimates.updateSlow(deviationNanos, Math.abs(errorNanos));
    }

    public double getMeanNanos() {
        return meanNanos;
    }

    /** Returns a latency that a healthy node seldom exceeds. */
    public double getBoundNanos() {
        return Math.max(0, meanNanos + DEVIATION_COUNT * deviationNanos);
    }
}
