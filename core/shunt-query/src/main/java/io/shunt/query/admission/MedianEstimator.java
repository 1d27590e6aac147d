package io.shunt.query.admission;

/** Follows the median of recent latencies in steps of a fixed ratio, so that a stall's samples weigh no more than others. */
public final class MedianEstimator {
    private static final double STEP_RATIO = 1.02;
    private static final double MIN_NANOS = 100_000;

    private double medianNanos = MIN_NANOS;

    public void recordLatency(long latencyNanos) {
        medianNanos =
                latencyNanos > medianNanos ? medianNanos * STEP_RATIO : Math.max(MIN_NANOS, medianNanos / STEP_RATIO);
    }

    public long getMedianNanos() {
        return (long) medianNanos;
    }
}
