package io.shunt.protocol.runtime;

/** A token bucket on the caller's monotonic clock, kept as the time at which the bucket is full again. Thread-safe. */
public final class RateLimiter {
    private final long intervalNanos;
    private final long burstNanos;
    private long fullAtNanos = Long.MIN_VALUE;

    /** Allows one permit for each {@code intervalNanos}, and saves up to {@code burstSize} unused ones. */
    public RateLimiter(long intervalNanos, int burstSize) {
        this.intervalNanos = intervalNanos;
        this.burstNanos = intervalNanos * burstSize;
    }

    public synchronized boolean tryAcquire(long nowNanos) {
        long nextFullAtNanos = Math.max(fullAtNanos, nowNanos) + intervalNanos;
        if (nextFullAtNanos - nowNanos > burstNanos) {
            return false;
        }
        fullAtNanos = nextFullAtNanos;
        return true;
    }
}
