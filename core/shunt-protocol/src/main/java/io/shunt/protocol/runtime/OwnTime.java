package io.shunt.protocol.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Adds up the time in which a running call computes or waits by its own choice. That is the only evidence against its row: a call that
 * waits for a core or for another call, or whose process is paused, gains none. One thread at a time uses it.
 */
public final class OwnTime {
    /** The usual time between two samples. */
    public static final long INTERVAL_NANOS = MILLISECONDS.toNanos(20);

    private long totalNanos = -1;
    private long sampledAtNanos;
    private long sampledCpuNanos;

    /** Returns the total. A call is first sampled when it is overdue, which takes at least one interval. */
    public long addSample(long nowNanos, long cpuNanos, boolean isWaiting) {
        // A later sample may have been delayed by a pause.
        long waitNanos = isWaiting ? Math.min(nowNanos - sampledAtNanos, 2 * INTERVAL_NANOS) : 0;
        totalNanos = totalNanos < 0 ? INTERVAL_NANOS : totalNanos + Math.max(cpuNanos - sampledCpuNanos, waitNanos);
        sampledAtNanos = nowNanos;
        sampledCpuNanos = cpuNanos;
        return totalNanos;
    }
}
