package io.shunt.worker;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.shunt.protocol.EventLoop;
import io.shunt.protocol.Processor;
import java.util.function.DoubleSupplier;

/** Limits stages to a number of cores by delaying the end of each slice in proportion to its CPU time. */
public final class ThrottledProcessor implements Processor {
    /** A shorter delay is carried to the next slice, and a timer's lateness is refunded up to this much. */
    private static final long MAX_CARRY_NANOS = MICROSECONDS.toNanos(300);

    private final Processor delegate;
    private final EventLoop loop;
    private final DoubleSupplier coreLimit;
    private long carriedDelayNanos;
    private long lastFinishNanos;

    public ThrottledProcessor(Processor delegate, EventLoop loop, DoubleSupplier coreLimit) {
        this.delegate = delegate;
        this.loop = loop;
        this.coreLimit = coreLimit;
    }

    @Override
    public int getParallelism() {
        return delegate.getParallelism();
    }

    @Override
    public void run(Runnable slice, long estimatedCpuNanos, Runnable onFinished) {
        double speed = coreLimit.getAsDouble() / getParallelism();
        if (speed >= 1) {
            delegate.run(slice, estimatedCpuNanos, onFinished);
            return;
        }
        long nowNanos = loop.nanoTime();
        long startNanos = nowNanos + Math.max(-MAX_CARRY_NANOS, carriedDelayNanos - (nowNanos - lastFinishNanos));
        carriedDelayNanos = 0;
        long[] cpuNanos = new long[1];
        Runnable measuredSlice = () -> {
            long startCpuNanos = getCpuTimeNanos();
            slice.run();
            cpuNanos[0] = getCpuTimeNanos() - startCpuNanos;
        };
        delegate.run(
                measuredSlice,
                estimatedCpuNanos,
                () -> finishAt(startNanos + (long) (cpuNanos[0] / speed), onFinished));
    }

    private void finishAt(long finishNanos, Runnable onFinished) {
        long nowNanos = loop.nanoTime();
        if (finishNanos - nowNanos > MAX_CARRY_NANOS) {
            loop.schedule(finishNanos - nowNanos, () -> finishAt(finishNanos, onFinished));
            return;
        }
        carriedDelayNanos += finishNanos - nowNanos;
        lastFinishNanos = nowNanos;
        onFinished.run();
    }

    @Override
    public long getCpuTimeNanos() {
        return delegate.getCpuTimeNanos();
    }

    @Override
    public void burn(long cpuNanos) {
        delegate.burn(cpuNanos);
    }
}
