package io.shunt.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** The time scales from which every call and link derives its timers. */
final class Timing {
    /**
     * The delay that a healthy process or network may add. A later message does not show that its sender answers now, and a
     * retry with less time left would only add load.
     */
    static final long MAX_JITTER_NANOS = MILLISECONDS.toNanos(15);

    /** A shorter silence may be jitter in both directions. */
    static final long MIN_SILENCE_NANOS = 2 * MAX_JITTER_NANOS;

    /** However distant its deadline, a call expects a message this often. An older report says nothing. */
    static final long MAX_SILENCE_NANOS = SECONDS.toNanos(1);

    /** The least interval between two connection attempts, status requests or resends. */
    static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(250);

    /** Bounds the time until a recovery is noticed. */
    static final long MAX_BACKOFF_NANOS = SECONDS.toNanos(4);

    /** A large request gets more time, as if the cluster took in 2 MB/s. */
    static final long TRANSFER_NANOS_PER_BYTE = 500;

    private Timing() {}

    static long increaseBackoff(long backoffNanos) {
        return Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
    }
}
