package io.shunt.query.execution.read;

import io.shunt.query.admission.MedianEstimator;
import io.shunt.query.cost.SchedulerConfig;

/**
 * Decides when the first page of a list is late enough to ask further replicas. A sweep waits for the slowest of all its reads, so
 * that is a small multiple of the median latency of this event loop's first pages. See journal/decisions/sweep-latency.md.
 */
public final class ReadHedgeTimer {
    /** A sweep with a distant deadline may be a large one, and can spare this share of its timeout. */
    private static final double MIN_TIMEOUT_SHARE = 1.0 / 128;

    private final SchedulerConfig config;
    private final MedianEstimator latency = new MedianEstimator();

    public ReadHedgeTimer(SchedulerConfig config) {
        this.config = config;
    }

    void recordLatency(long latencyNanos) {
        latency.recordLatency(latencyNanos);
    }

    long getDelayNanos(long timeoutNanos) {
        return (long) Math.max(config.readHedgeRatio * latency.getMedianNanos(), MIN_TIMEOUT_SHARE * timeoutNanos);
    }
}
