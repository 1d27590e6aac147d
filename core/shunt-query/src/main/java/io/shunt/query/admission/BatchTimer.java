package io.shunt.query.admission;

/** Says when the next batch of one kind leaves: an interval after the previous one, unless a query cannot wait for that. */
final class BatchTimer {
    private static final long IDLE = Long.MAX_VALUE;

    private long firedNanos;
    private long dueNanos = IDLE;

    /** Adds a query that may wait for {@code maxDelayNanos}, and returns when its batch leaves. */
    long addQuery(long intervalNanos, long maxDelayNanos, long nowNanos) {
        return addQuery(intervalNanos, /* minDelayNanos= */ 0, maxDelayNanos, nowNanos);
    }

    /** Like {@link #addQuery(long, long, long)}, for a query that gains nothing if it leaves within {@code minDelayNanos}. */
    long addQuery(long intervalNanos, long minDelayNanos, long maxDelayNanos, long nowNanos) {
        long delayNanos = Math.max(firedNanos + intervalNanos - nowNanos, minDelayNanos);
        dueNanos = Math.min(dueNanos, nowNanos + Math.min(delayNanos, maxDelayNanos));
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
