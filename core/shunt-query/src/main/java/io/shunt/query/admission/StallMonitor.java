package io.shunt.query.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.runtime.EventLoop;

/**
 * Detects a loop that keeps stalling for tens of milliseconds, as on a virtual machine whose host is oversubscribed. Such a
 * loop has enough CPU time and answers between its stalls, but each step of a query may wait for one. See
 * journal/decisions/slow-coordinators.md.
 */
final class StallMonitor {
    /** The stalls of a CPU quota are shorter. They end with the load, which the balancer can lower. */
    private static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(12);
    /** A stall counts for at most this long, because one pause says little about the time after it. */
    private static final long MAX_STALL_NANOS = MILLISECONDS.toNanos(80);

    private static final double MEMORY_NANOS = SECONDS.toNanos(1);
    private static final double STALLING_SHARE = 0.25;
    private static final double RECOVERED_SHARE = 0.1;
    private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(4);

    private final EventLoop loop;
    private double stallShare;
    private long stallEndNanos;
    private boolean isSampling;
    private boolean isStalling;

    StallMonitor(EventLoop loop) {
        this.loop = loop;
    }

    boolean isStalling() {
        return isStalling;
    }

    /** Records a delay of {@code stallNanos} that ends now, and that the loop's own work does not explain. */
    void recordDelay(long stallNanos) {
        if (stallNanos < MIN_STALL_NANOS) {
            return;
        }
        long nowNanos = loop.nanoTime();
        // A tick and a sample can report the same stall.
        long newNanos = Math.min(stallNanos, nowNanos - stallEndNanos);
        stallShare = getStallShare(nowNanos) + Math.min(newNanos, MAX_STALL_NANOS) / MEMORY_NANOS;
        stallEndNanos = nowNanos;
        isStalling |= stallShare > STALLING_SHARE;
        if (!isSampling && stallShare > RECOVERED_SHARE) {
            isSampling = true;
            scheduleSample();
        }
    }

    private double getStallShare(long nowNanos) {
        return stallShare * Math.exp((stallEndNanos - nowNanos) / MEMORY_NANOS);
    }

    /** A loop has no ticks between its queries, or after they have left, so ticks alone would miss stalls. */
    private void scheduleSample() {
        long dueNanos = loop.nanoTime() + SAMPLE_INTERVAL_NANOS;
        long startCpuNanos = loop.getCpuNanos();
        loop.schedule(SAMPLE_INTERVAL_NANOS, () -> {
            recordDelay(loop.nanoTime() - dueNanos - (loop.getCpuNanos() - startCpuNanos));
            isSampling = getStallShare(loop.nanoTime()) > RECOVERED_SHARE;
            isStalling &= isSampling;
            if (isSampling) {
                scheduleSample();
            }
        });
    }
}
