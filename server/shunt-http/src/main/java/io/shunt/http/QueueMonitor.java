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

    /** An I/O thread writes replies between two probes, so a gap of up to this many waits does not mean that it was idle. */
    private static final int MAX_GAP_TO_WAIT_RATIO = 4;

    private final Executor executor;
    private final LongSupplier clock;
    private boolean isProbeQueued;

    /** When the last probe was queued, or when it ran. */
    private long lastEventNanos;

    private long lastWaitNanos;
    private long accumulatedWaitNanos;

    QueueMonitor(Executor executor, LongSupplier clock) {
        this.executor = executor;
        this.clock = clock;
        lastEventNanos = clock.getAsLong() - MIN_PROBE_INTERVAL_NANOS;
    }

    /** Returns the present wait in the queue, or 0 unless waits have been long for some time. */
    synchronized long measureStandingDelayNanos() {
        long nowNanos = clock.getAsLong();
        long elapsedNanos = nowNanos - lastEventNanos;
        if (!isProbeQueued && elapsedNanos >= MIN_PROBE_INTERVAL_NANOS - lastWaitNanos) {
            long idleNanos = elapsedNanos - MAX_GAP_TO_WAIT_RATIO * lastWaitNanos;
            if (idleNanos > 0) {
                lastWaitNanos = 0;
                accumulatedWaitNanos = Math.max(0, accumulatedWaitNanos - idleNanos / MAX_GAP_TO_WAIT_RATIO);
            }
            isProbeQueued = true;
            lastEventNanos = nowNanos;
            executor.execute(this::finishProbe);
        }
        return accumulatedWaitNanos > OVERLOAD_THRESHOLD_NANOS
                ? Math.max(lastWaitNanos, isProbeQueued ? nowNanos - lastEventNanos : 0)
                : 0;
    }

    private synchronized void finishProbe() {
        long nowNanos = clock.getAsLong();
        lastWaitNanos = nowNanos - lastEventNanos;
        accumulatedWaitNanos = Math.min(
                accumulatedWaitNanos + Math.min(lastWaitNanos, MAX_COUNTED_WAIT_NANOS), 2 * OVERLOAD_THRESHOLD_NANOS);
        isProbeQueued = false;
        lastEventNanos = nowNanos;
    }
}
