package io.shunt.flink;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.shunt.protocol.runtime.ThreadOperations;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/** Injects the {@code throttle} CPU limit and {@code slow_cpu} into task threads, by a sleep after each stage. */
final class TaskThrottle {
    /** A shorter delay is carried to the next stage, and a sleep's lateness is refunded up to this much. */
    private static final long MAX_CARRY_NANOS = MICROSECONDS.toNanos(300);

    private final ThreadLocal<Long> throttledUntilNanos = ThreadLocal.withInitial(System::nanoTime);
    private final ThreadOperations thread;
    private final DoubleSupplier coresPerThread;

    TaskThrottle(ThreadOperations thread, DoubleSupplier coresPerThread) {
        this.thread = thread;
        this.coresPerThread = coresPerThread;
    }

    <T> T callThrottled(Supplier<T> stage) {
        double cores = coresPerThread.getAsDouble();
        if (cores >= 1) {
            return stage.get();
        }
        long startNanos = Math.max(throttledUntilNanos.get(), System.nanoTime() - MAX_CARRY_NANOS);
        long startCpuNanos = thread.getCpuTimeNanos();
        T result = stage.get();
        long endNanos = startNanos + (long) ((thread.getCpuTimeNanos() - startCpuNanos) / cores);
        throttledUntilNanos.set(endNanos);
        long delayNanos = endNanos - System.nanoTime();
        if (delayNanos > MAX_CARRY_NANOS) {
            thread.sleep(delayNanos);
        }
        return result;
    }
}
