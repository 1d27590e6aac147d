package io.shunt.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a stopping server open until its load balancer has taken it out of service. The server's readiness probes show
 * whether there is a balancer, so a server without one stops at once. Thread-safe.
 */
final class GracefulStop {
    private static final long MAX_DELAY_NANOS = SECONDS.toNanos(15);

    /** The usual number of failed probes after which a balancer removes a server. */
    private static final int FAILED_PROBE_COUNT = 3;

    private static final long IDLE_NANOS = SECONDS.toNanos(1);

    /** Enough for the longest gap among them to be the period, although several balancers probe. */
    private static final int MAX_PROBE_COUNT = 16;

    private final List<Long> probeTimesNanos = new ArrayList<>();
    private volatile long lastRequestNanos;
    private volatile @Nullable Long stopNanos;

    GracefulStop(long nowNanos) {
        lastRequestNanos = nowNanos;
    }

    synchronized void recordProbe(long nowNanos) {
        if (stopNanos == null) {
            probeTimesNanos.add(nowNanos);
            if (probeTimesNanos.size() > MAX_PROBE_COUNT) {
                probeTimesNanos.removeFirst();
            }
        }
    }

    void recordRequest(long nowNanos) {
        lastRequestNanos = nowNanos;
    }

    /** Called when the probes start to fail. */
    void beginStop(long nowNanos) {
        stopNanos = nowNanos;
    }

    boolean isStopping() {
        return stopNanos != null;
    }

    synchronized boolean canClose(long nowNanos) {
        long startNanos = requireNonNull(stopNanos);
        long periodNanos = IntStream.range(1, probeTimesNanos.size())
                .mapToLong(index -> probeTimesNanos.get(index) - probeTimesNanos.get(index - 1))
                .max()
                .orElse(0);
        boolean hasBalancer = probeTimesNanos.size() >= FAILED_PROBE_COUNT
                && startNanos - probeTimesNanos.getLast() <= 2 * periodNanos;
        return !hasBalancer
                || nowNanos - startNanos >= MAX_DELAY_NANOS
                || (nowNanos - startNanos > FAILED_PROBE_COUNT * periodNanos
                        && nowNanos - lastRequestNanos >= IDLE_NANOS);
    }
}
