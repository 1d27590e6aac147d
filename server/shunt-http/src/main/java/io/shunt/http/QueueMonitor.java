package io.shunt.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Measures the standing queue of an executor, by the time that an empty task waits in it. On an I/O thread that is the time
 * for which the other readable sockets have been waiting, which no timestamp in a request shows. Thread-safe.
 */
final class QueueMonitor {
    private static final long MIN_PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(2);

    /** One wait counts for no more than this, so that a pause of any length is not mistaken for an overload. */
    private static final long MAX_COUNTED_WAIT_NANOS = MILLISECONDS.toNanos(20);

    private static final long OVERLOAD_THRESHOLD_NANOS = MILLISECONDS.toNanos(50);

    /** The time without a probe in the queue offsets a wait at this ratio. */
    private static final int IDLE_DIVISOR = 4;

    private final Executor executor;
    private final LongSupplier clock;
    private boolean isProbeQueued;

    /** When the last probe was queued, or when it ran. */
    private long lastEventNanos;

    private long accumulatedWaitNanos;

    QueueMonitor(Executor executor, LongSupplier clock) {
        this.executor = executor;
        this.clock = clock;
        lastEventNanos = clock.getAsLong() - MIN_PROBE_INTERVAL_NANOS;
    }

    /** Returns a lower bound on the present wait in the queue, or 0 unless waits have been long for some time. */
    synchronized long measureStandingDelayNanos() {
        long nowNanos = clock.getAsLong();
        long elapsedNanos = nowNanos - lastEventNanos;
        if (isProbeQueued) {
            return accumulatedWaitNanos > OVERLOAD_THRESHOLD_NANOS ? elapsedNanos : 0;
        }
        if (elapsedNanos >= MIN_PROBE_INTERVAL_NANOS) {
            accumulatedWaitNanos =
                    Math.clamp(accumulatedWaitNanos - elapsedNanos / IDLE_DIVISOR, 0, 2 * OVERLOAD_THRESHOLD_NANOS);
            isProbeQueued = true;
            lastEventNanos = nowNanos;
            executor.execute(this::finishProbe);
        }
        return 0;
    }

    private synchronized void finishProbe() {
        long nowNanos = clock.getAsLong();
        accumulatedWaitNanos += Math.min(nowNanos - lastEventNanos, MAX_COUNTED_WAIT_NANOS);
        isProbeQueued = false;
        lastEventNanos = nowNanos;
    }
}
