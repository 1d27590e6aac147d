package io.shunt.query.admission;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.query.cost.SchedulerConfig;

/** Refuses requests that waited too long for the event loop. Serving them would keep an overloaded coordinator overloaded. */
public final class InputShedder {
    private final SchedulerConfig config;
    private long requestedAtNanos;
    private long promptAtNanos;

    public InputShedder(SchedulerConfig config) {
        this.config = config;
    }

    /** Throws {@link ShuntException} to refuse a request. Without a catalog majority, the cause is never an overload. */
    public void checkWait(long waitNanos, long timeoutNanos, boolean isPartitionedFromCatalog, long nowNanos) {
        if (waitNanos < config.silenceNanos + config.tickNanos
                || nowNanos - requestedAtNanos > config.memoryNanos / 2) {
            promptAtNanos = nowNanos;
        }
        requestedAtNanos = nowNanos;
        // A single stall does not make every request wait for this long.
        boolean isBacklogged = nowNanos - promptAtNanos > config.memoryNanos;
        // Three more steps follow. Under a lasting backlog, each of them waits as long as the request did.
        long laterStepNanos =
                Math.max(config.getStepNanos(timeoutNanos), isBacklogged ? waitNanos + config.maxBatchNanos : 0);
        if (waitNanos + 3 * laterStepNanos > timeoutNanos) {
            throw new ShuntException(
                    isBacklogged && !isPartitionedFromCatalog ? ErrorCode.OVERLOADED : ErrorCode.DEADLINE_EXCEEDED,
                    "cause=coordinator: the request waited in a queue until remaining_ms="
                            + (timeoutNanos - waitNanos) / 1_000_000);
        }
    }
}
