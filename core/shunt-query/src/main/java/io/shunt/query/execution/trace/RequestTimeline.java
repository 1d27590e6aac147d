package io.shunt.query.execution.trace;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.shunt.protocol.wire.Request;
import org.jspecify.annotations.Nullable;

/**
 * Where the time of one screen or sweep request went. Times are on the coordinator's monotonic clock. Phases can overlap,
 * so the milestones need not be in order, and one that was not reached is {@link #NOT_REACHED}.
 *
 * @param sentNanos the arrival, less the time in the queues before it
 * @param readNanos when the input was known
 * @param scoredNanos when no row waited any longer for scoring that is not fused with its join
 * @param awaitedNodeId the worker whose reply had been outstanding for longest at the end, if any
 */
public record RequestTimeline(
        Request request,
        boolean isAnswered,
        long sentNanos,
        long receivedNanos,
        long pinnedNanos,
        long readNanos,
        long scoredNanos,
        long joinedNanos,
        long endNanos,
        @Nullable String awaitedNodeId,
        long awaitedSinceNanos) {
    public static final long NOT_REACHED = Long.MAX_VALUE;

    /** Returns whether a request took enough of its timeout, queues included, to explain a miss. */
    public static boolean isSlow(Request request, boolean isAnswered, long elapsedNanos) {
        return elapsedNanos >= MICROSECONDS.toNanos(request.getTimeoutMicros()) / (isAnswered ? 2 : 10);
    }

    /** Describes a request that was refused on its arrival. */
    public static RequestTimeline createRefused(Request request, long sentNanos, long nowNanos) {
        return new RequestTimeline(
                request,
                false,
                sentNanos,
                nowNanos,
                NOT_REACHED,
                NOT_REACHED,
                NOT_REACHED,
                NOT_REACHED,
                nowNanos,
                null,
                NOT_REACHED);
    }
}
