package io.shunt.query.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;

/** Refuses requests that waited too long for the event loop. Serving them would keep an overloaded coordinator overloaded. */
public final class InputShedder {
    private static final double MAX_WAIT_SHARE = 0.67;
    /** Under a lasting backlog, each of the query's later steps would wait as long as the request did. */
    private static final double MAX_BACKLOG_WAIT_SHARE = 0.2;
    /** A backlog lasts if every request in this time had to wait, which a single stall does not cause. */
    private static final long LASTING_NANOS = MILLISECONDS.toNanos(200);

    private static final long MAX_PROMPT_WAIT_NANOS = MILLISECONDS.toNanos(12);

    private long requestedAtNanos;
    private long promptAtNanos;

    /** Throws {@link ShuntException} to refuse a request. Without a catalog majority, the cause is never an overload. */
    public void checkWait(long waitNanos, long timeoutNanos, boolean isPartitionedFromCatalog, long nowNanos) {
        if (waitNanos < MAX_PROMPT_WAIT_NANOS || nowNanos - requestedAtNanos > LASTING_NANOS / 2) {
            promptAtNanos = nowNanos;
        }
        requestedAtNanos = nowNanos;
        boolean isBacklogged = nowNanos - promptAtNanos > LASTING_NANOS;
        if (waitNanos > (isBacklogged ? MAX_BACKLOG_WAIT_SHARE : MAX_WAIT_SHARE) * timeoutNanos) {
            throw new ShuntException(
                    isBacklogged && !isPartitionedFromCatalog ? ErrorCode.OVERLOADED : ErrorCode.DEADLINE_EXCEEDED,
                    "cause=coordinator: the request waited in a queue until remaining_ms="
                            + (timeoutNanos - waitNanos) / 1_000_000);
        }
    }
}
