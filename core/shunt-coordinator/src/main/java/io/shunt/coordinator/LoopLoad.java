package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.EventLoop;

/** How loaded this coordinator's event loop has been lately. Clients move queries away from a loaded one. */
final class LoopLoad {
    private static final double MEMORY_NANOS = MILLISECONDS.toNanos(150);

    /** A mean wait of requests this long counts as a full load, because a slowed loop stalls long before it is full. */
    private static final double FULL_LOAD_DELAY_NANOS = MILLISECONDS.toNanos(12);

    /** The mean wait starts from this many requests without any, so that one late request says little. */
    private static final double PRIOR_REQUEST_COUNT = 2;

    private static final long BACKLOG_NANOS = MILLISECONDS.toNanos(200);

    private static final double MAX_HEALTHY_LOAD = 0.8;

    private final EventLoop loop;
    private long requestedAtNanos;
    private long promptAtNanos;
    private long sampledAtNanos;
    private long sampledBusyNanos;
    private double busyNanos;
    private double requestCount;
    private double delayNanos;

    LoopLoad(EventLoop loop) {
        this.loop = loop;
    }

    /** Records how long a client's request waited before this coordinator read it. */
    void recordRequest(long requestDelayNanos, long nowNanos) {
        advanceTo(nowNanos);
        requestCount++;
        if (requestDelayNanos < FULL_LOAD_DELAY_NANOS || nowNanos - requestedAtNanos > BACKLOG_NANOS / 2) {
            promptAtNanos = nowNanos;
        }
        requestedAtNanos = nowNanos;
        delayNanos += (double) requestDelayNanos;
    }

    /** Returns whether every request has had to wait for a while, which a single stall does not cause. */
    boolean isBacklogged(long nowNanos) {
        return nowNanos - promptAtNanos > BACKLOG_NANOS;
    }

    /** Returns the busy share of the loop, or more if requests wait: 0 when idle, and 1 or more when saturated. */
    double getLoad(long nowNanos) {
        advanceTo(nowNanos);
        return Math.max(
                busyNanos / MEMORY_NANOS, delayNanos / (requestCount + PRIOR_REQUEST_COUNT) / FULL_LOAD_DELAY_NANOS);
    }

    boolean isOverloaded(long nowNanos) {
        return getLoad(nowNanos) >= MAX_HEALTHY_LOAD;
    }

    private void advanceTo(long nowNanos) {
        if (nowNanos - sampledAtNanos < MILLISECONDS.toNanos(1)) {
            return;
        }
        double retainedShare = MEMORY_NANOS / (MEMORY_NANOS + (double) (nowNanos - sampledAtNanos));
        busyNanos = retainedShare * (busyNanos + (double) (loop.getBusyNanos() - sampledBusyNanos));
        requestCount *= retainedShare;
        delayNanos *= retainedShare;
        sampledAtNanos = nowNanos;
        sampledBusyNanos = loop.getBusyNanos();
    }
}
