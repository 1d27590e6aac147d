package io.shunt.query.admission;

import io.shunt.protocol.ScanWriter;
import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.SchedulerConfig;

/**
 * Decides when the pin round and the writes of newly arrived queries leave. They are most of a screen's packets, so
 * queries wait briefly to share them, and the longer the more queries are running.
 */
public final class Batcher {
    private final SchedulerConfig config;
    private final CostModel model;
    private final PinRounds pins;
    private final ScanWriter writer;
    private long lastFlushNanos;
    private long flushDueNanos = Long.MAX_VALUE;

    public Batcher(SchedulerConfig config, CostModel model, PinRounds pins, ScanWriter writer) {
        this.config = config;
        this.model = model;
        this.pins = pins;
        this.writer = writer;
    }

    /** Returns how long a query may wait for others. A lone caller never waits, and busy workers are worth a longer wait. */
    public long computeDelayNanos(long timeoutNanos, int otherQueryCount) {
        double utilization = Math.max(
                model.getIntakePool().getUtilization(), model.getJoinPool().getUtilization());
        return Math.min(Math.min(config.maxBatchDelayNanos, 2 * config.tickNanos * otherQueryCount), (long)
                (config.getMaxBatchNanos(timeoutNanos - config.maxBatchNanos) * (1 + utilization)));
    }

    /** Ensures a flush no later than {@code delayNanos} after the previous one, and returns its time. */
    public long requestFlush(long delayNanos) {
        flushDueNanos = Math.min(flushDueNanos, lastFlushNanos + delayNanos);
        return flushDueNanos;
    }

    /** Returns the writer, whose next write leaves with the next flush. */
    public ScanWriter prepareWrite() {
        requestFlush(config.maxBatchDelayNanos);
        return writer;
    }

    public boolean hasPendingFlush() {
        return flushDueNanos != Long.MAX_VALUE;
    }

    public void flushIfDue(long nowNanos) {
        if (pins.hasUnsentCallers()) {
            requestFlush(config.maxBatchDelayNanos);
        }
        if (nowNanos >= flushDueNanos) {
            flushDueNanos = Long.MAX_VALUE;
            lastFlushNanos = nowNanos;
            pins.flush();
            writer.flush();
        }
    }
}
