package io.shunt.query.admission;

/** Says when the next batch of one kind leaves: an interval after the previous one, unless a query cannot wait for that. */
final class BatchTimer {
    private static final long IDLE = Long.MAX_VALUE;

    private long firedNanos;
    private long dueNanos = IDLE;

    /** Adds a query that may wait for {@code maxDelayNanos}, and returns when its batch leaves. */
    long addQuery(long intervalNanos, long maxDelayNanos, long nowNanos) {
        dueNanos = Math.min(dueNanos, Math.clamp(firedNanos + intervalNanos, nowNanos, nowNanos + maxDelayNanos));
        return dueNanos;
    }

    boolean isPending() {
        return dueNanos != IDLE;
    }

    boolean isDue(long nowNanos) {
        return nowNanos >= dueNanos;
    }

    /** Notes that the batch has left, and returns the time since the previous one. */
    long fire(long nowNanos) {
        long elapsedNanos = nowNanos - firedNanos;
        firedNanos = nowNanos;
        dueNanos = IDLE;
        return elapsedNanos;
    }
}
