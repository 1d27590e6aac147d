package io.shunt.query.execution.read;

import io.shunt.query.cost.SchedulerConfig;

/**
 * Decides when the first page of a list is late enough to ask further replicas. A sweep waits for the slowest of all its reads, so
 * that is soon after the median latency of this event loop's first pages. See journal/decisions/sweep-latency.md.
 */
public final class ReadHedgeTimer {
    /** Each sample moves the median by this factor, so it follows a tenfold change within 80 reads. */
    private static final double MEDIAN_STEP_RATIO = 1.03;

    /** A sweep with a distant deadline may be a large one, and can spare this share of its timeout. */
    private static final double MIN_TIMEOUT_SHARE = 1.0 / 128;

    private final SchedulerConfig config;
    private double medianNanos;

    public ReadHedgeTimer(SchedulerConfig config) {
        this.config = config;
        this.medianNanos = (double) config.tickNanos;
    }

    void recordLatency(long latencyNanos) {
        medianNanos *= latencyNanos > medianNanos ? MEDIAN_STEP_RATIO : 1 / MEDIAN_STEP_RATIO;
    }

    long getDelayNanos(long timeoutNanos) {
        return (long) Math.max(config.readHedgeRatio * medianNanos, MIN_TIMEOUT_SHARE * timeoutNanos);
    }
}
