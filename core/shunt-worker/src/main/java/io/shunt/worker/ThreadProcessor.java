package io.shunt.worker;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.Processor;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Runs slices on a pool of threads, and on the event loop when they cost less than the hand-off would. */
public final class ThreadProcessor implements Processor {
    /** Below a full slice, so the pool takes over as soon as there is a backlog. */
    public static final long MAX_INLINE_CPU_NANOS = MICROSECONDS.toNanos(2_000);

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private static final ThreadLocal<CpuClock> CPU_CLOCKS = ThreadLocal.withInitial(CpuClock::new);

    /** A thread's CPU time. Reading it is a system call, so shortly after one the monotonic clock stands in for it. */
    private static final class CpuClock {
        private static final long MAX_EXTRAPOLATION_NANOS = MICROSECONDS.toNanos(100);

        private long baseWallNanos = System.nanoTime() - MAX_EXTRAPOLATION_NANOS;
        private long baseCpuNanos;
        private long lastReadingNanos;

        long readNanos() {
            long elapsedNanos = System.nanoTime() - baseWallNanos;
            lastReadingNanos = Math.max(
                    lastReadingNanos,
                    elapsedNanos < MAX_EXTRAPOLATION_NANOS ? baseCpuNanos + elapsedNanos : readExactNanos());
            return lastReadingNanos;
        }

        long readExactNanos() {
            // In this order, an extrapolated reading is never too low.
            baseWallNanos = System.nanoTime();
            baseCpuNanos = THREADS.getCurrentThreadCpuTime();
            return baseCpuNanos;
        }
    }

    private final ThreadThrottle throttle = new ThreadThrottle();
    private final Executor isolatedPool = Executors.newCachedThreadPool(task -> new SuspendableThread(task, "scorer"));
    private final EventLoop loop;
    private final int threadCount;
    private final @Nullable Executor pool;
    private int outstandingSliceCount;

    /** With {@code threadCount} 0, every slice runs on the event loop. */
    public ThreadProcessor(EventLoop loop, int threadCount) {
        this.loop = loop;
        this.threadCount = threadCount;
        // The first thread links native functions, for which no row should wait.
        isolatedPool.execute(() -> {});
        this.pool = threadCount == 0
                ? null
                : Executors.newFixedThreadPool(
                        threadCount,
                        Thread.ofPlatform().name("stage-", 0).daemon().factory());
    }

    @Override
    public int getParallelism() {
        return Math.max(1, threadCount);
    }

    @Override
    public void run(Runnable slice, long estimatedCpuNanos, Runnable onFinished) {
        // Beside other slices, even a cheap one must leave the event loop, or that one thread would limit the worker.
        boolean isAlone = outstandingSliceCount++ == 0;
        Runnable work = () -> {
            try {
                slice.run();
            } finally {
                loop.execute(() -> {
                    outstandingSliceCount--;
                    onFinished.run();
                });
            }
        };
        if (pool == null || (isAlone && estimatedCpuNanos <= MAX_INLINE_CPU_NANOS)) {
            work.run();
        } else {
            pool.execute(work);
        }
    }

    @Override
    public IsolatedThread runIsolated(Steps steps, Runnable onFinished) {
        ThreadThrottle.Lease lease = throttle.new Lease();
        isolatedPool.execute(() -> {
            lease.open((SuspendableThread) Thread.currentThread());
            try {
                while (steps.runStep(loop.nanoTime())) {}
            } finally {
                lease.close();
                loop.execute(onFinished);
            }
        });
        return lease;
    }

    @Override
    public void sleep(long durationNanos) {
        long endNanos = System.nanoTime() + durationNanos;
        for (long remainingNanos = durationNanos; remainingNanos > 0; remainingNanos = endNanos - System.nanoTime()) {
            LockSupport.parkNanos(remainingNanos);
        }
    }

    @Override
    public void spin(long durationNanos) {
        long endNanos = System.nanoTime() + durationNanos;
        while (System.nanoTime() - endNanos < 0) {
            // Thread.onSpinWait would make a hypervisor deschedule the virtual CPU.
        }
    }

    @Override
    public long getCpuTimeNanos() {
        return CPU_CLOCKS.get().readNanos();
    }

    @Override
    public void burn(long cpuNanos) {
        CpuClock clock = CPU_CLOCKS.get();
        long endCpuNanos = clock.readNanos() + cpuNanos;
        // Reading CPU time is a system call, so the inner loop spins on the monotonic clock.
        for (long remainingNanos = cpuNanos;
                remainingNanos > 0;
                remainingNanos = endCpuNanos - clock.readExactNanos()) {
            spin(remainingNanos);
        }
    }
}
