package io.shunt.node.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.runtime.BackgroundExecutor;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Holds long work to the CPU that queries leave idle, so that it does not exhaust the quota that queries need. The limit is
 * lifted once an item has been paused for {@link #MAX_TOTAL_PAUSE_NANOS}. See journal/decisions/rule-index.md.
 */
final class PacedExecutor implements BackgroundExecutor {
    static final double MIN_CPU_SHARE = 0.25;

    /** The work may raise the node's utilization to this. */
    static final double MAX_UTILIZATION = 0.9;

    static final long MAX_TOTAL_PAUSE_NANOS = MILLISECONDS.toNanos(800);

    /** Work that is shorter than this is never paused. */
    private static final long BURST_CPU_NANOS = MILLISECONDS.toNanos(3);

    /** Each pause costs a wake-up. */
    private static final long MIN_PAUSE_NANOS = MILLISECONDS.toNanos(8);

    /** Reading CPU time is a system call. */
    private static final int CALLS_PER_CHECK = 128;

    private final BackgroundExecutor delegate;
    private final double cores;
    private final LongSupplier wallClock;
    private final LongSupplier cpuClock;
    private final LongConsumer sleeper;

    // Only the delegate's thread uses these.
    private long startNanos;
    private long startCpuNanos;
    private long pausedNanos;
    private int callCount;

    PacedExecutor(BackgroundExecutor delegate, double cores) {
        this(
                delegate,
                cores,
                System::nanoTime,
                ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime,
                LockSupport::parkNanos);
    }

    PacedExecutor(
            BackgroundExecutor delegate,
            double cores,
            LongSupplier wallClock,
            LongSupplier cpuClock,
            LongConsumer sleeper) {
        this.delegate = delegate;
        this.cores = cores;
        this.wallClock = wallClock;
        this.cpuClock = cpuClock;
        this.sleeper = sleeper;
    }

    @Override
    public <T> void submit(Callable<T> work, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
        delegate.submit(
                () -> {
                    startNanos = wallClock.getAsLong();
                    startCpuNanos = cpuClock.getAsLong();
                    pausedNanos = 0;
                    return work.call();
                },
                onSuccess,
                onFailure);
    }

    @Override
    public void pace(double queryUtilization) {
        if (++callCount % CALLS_PER_CHECK != 0) {
            return;
        }
        double allowedCores = cores * Math.max(MIN_CPU_SHARE, MAX_UTILIZATION - queryUtilization);
        long dueNanos = startNanos + (long) ((cpuClock.getAsLong() - startCpuNanos - BURST_CPU_NANOS) / allowedCores);
        long pauseNanos = Math.min(dueNanos - wallClock.getAsLong(), MAX_TOTAL_PAUSE_NANOS - pausedNanos);
        if (pauseNanos >= MIN_PAUSE_NANOS) {
            pausedNanos += pauseNanos;
            sleeper.accept(pauseNanos);
        }
    }
}
