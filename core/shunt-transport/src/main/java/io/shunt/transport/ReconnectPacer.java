package io.shunt.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Limits one event loop's rate of reconnection attempts. After the loss of a zone, hundreds of peers refuse them, and each
 * costs about as much as ten packets. See journal/decisions/epoch-cost.md.
 */
final class ReconnectPacer {
    private static final int BURST_SIZE = 16;

    /** Far below the handshake's timeout, which includes this delay. */
    private static final long MAX_DELAY_NANOS = SECONDS.toNanos(2);

    private static final long NODE_INTERVAL_NANOS = MILLISECONDS.toNanos(8);

    /** A client needs only some of the coordinators. */
    private static final long CLIENT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    /** Delayed attempts start together, because one that wakes the loop by itself costs three times as much. */
    private static final long BATCH_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

    private final long intervalNanos;

    /** When the attempts so far would end if none came in a burst. */
    private long backlogEndNanos;

    ReconnectPacer(boolean isClient) {
        intervalNanos = isClient ? CLIENT_INTERVAL_NANOS : NODE_INTERVAL_NANOS;
    }

    /** Returns how long an attempt that is due at {@code nowNanos} must wait. */
    long reserveAttempt(long nowNanos) {
        backlogEndNanos = Math.max(backlogEndNanos, nowNanos);
        long delayNanos = Math.clamp(backlogEndNanos - nowNanos - BURST_SIZE * intervalNanos, 0, MAX_DELAY_NANOS);
        if (delayNanos < MAX_DELAY_NANOS) {
            backlogEndNanos += intervalNanos;
        }
        // Rounding down keeps the limit.
        return Math.max(0, delayNanos - (nowNanos + delayNanos) % BATCH_INTERVAL_NANOS);
    }
}
