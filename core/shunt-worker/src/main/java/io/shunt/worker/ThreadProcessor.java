package io.shunt.worker;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.Processor;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Runs slices on a pool of threads, and on the event loop when they cost less than the hand-off would. */
public final class ThreadProcessor extends RealThreadOperations implements Processor {
    /** Below a full slice, so the pool takes over as soon as there is a backlog. */
    public static final long MAX_INLINE_CPU_NANOS = MICROSECONDS.toNanos(2_000);

    private final ProcStat procStat = new ProcStat();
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
    public MachineTime readMachineTime() {
        return procStat.readMachineTime();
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
}
