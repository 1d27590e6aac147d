package io.shunt.query.admission;

import io.shunt.protocol.ScanWriter;
import io.shunt.query.cost.SchedulerConfig;

/**
 * Decides when the pin round and the writes of newly arrived queries leave. They are most of a screen's packets, so
 * queries wait briefly to share them, and the longer the more queries are running.
 */
public final class Batcher {
    private final SchedulerConfig config;
    private final PinRounds pins;
    private final ScanWriter writer;
    private long lastFlushNanos;
    private long flushDueNanos = Long.MAX_VALUE;

    public Batcher(SchedulerConfig config, PinRounds pins, ScanWriter writer) {
        this.config = config;
        this.pins = pins;
        this.writer = writer;
    }

    /** Returns how long a query may wait for others while {@code otherQueryCount} are running. */
    public long computeDelayNanos(long timeoutNanos, int otherQueryCount) {
        return Math.min(
                Math.min(config.maxBatchDelayNanos, (long) (config.batchDelayShare * timeoutNanos)),
                otherQueryCount * config.batchDelayPerQueryNanos);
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
