package io.shunt.testkit;

/**
 * The CPU limit of one process, as Linux enforces it for a cgroup. Each period grants its quota at once, a process that
 * has used it stalls until the next period, and one period's unused quota carries over.
 */
final class CpuQuota {
    private static final long PERIOD_NANOS = 10_000_000;
    /** The kernel's smallest quota, which makes the period longer below 0.1 core. */
    private static final long MIN_QUOTA_NANOS = 1_000_000;

    /** A charge keeps the limit under which it was made, so it can outlast a fault by this long. */
    private static final long MAX_CHARGE_DURATION_NANOS = 250_000_000;

    private final long originNanos;
    private double cores;
    /** The time at which a steady rate of {@code cores} would have supplied all CPU time that was consumed so far. */
    private long suppliedAtNanos;

    /** Creates a quota without a limit, whose first period starts at {@code originNanos}. */
    CpuQuota(long originNanos) {
        this.originNanos = originNanos;
    }

    /** Sets the limit, or lifts it if {@code cores} is 0. */
    void setCores(double cores) {
        this.cores = cores;
    }

    long getMaxChargeNanos() {
        return cores == 0 ? Long.MAX_VALUE : (long) Math.ceil(cores * MAX_CHARGE_DURATION_NANOS);
    }

    /** Charges {@code cpuNanos} of a thread that is runnable from {@code startNanos}, and returns when it finishes. */
    long consume(long startNanos, long cpuNanos) {
        if (cores == 0) {
            return startNanos + cpuNanos;
        }
        long periodNanos = Math.max(PERIOD_NANOS, (long) (MIN_QUOTA_NANOS / cores));
        long oldestGrantNanos = startNanos - Math.floorMod(startNanos - originNanos, periodNanos) - periodNanos;
        suppliedAtNanos = Math.max(suppliedAtNanos, oldestGrantNanos) + (long) (cpuNanos / cores);
        long offsetNanos = Math.floorMod(suppliedAtNanos - originNanos, periodNanos);
        long lastGrantNanos = suppliedAtNanos - offsetNanos;
        return Math.max(startNanos + cpuNanos, lastGrantNanos + (long) (offsetNanos * Math.min(1, cores)));
    }
}
