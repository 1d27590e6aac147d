package io.shunt.client;

import io.shunt.protocol.Cancellable;
import io.shunt.protocol.EventLoop;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** A loop whose monotonic clock is {@code offsetNanos} ahead, so that time can pass within one handler. */
record OffsetEventLoop(EventLoop delegate, LongSupplier offsetNanos) implements EventLoop {
    @Override
    public long nanoTime() {
        return delegate.nanoTime() + offsetNanos.getAsLong();
    }

    @Override
    public long wallTimeMillis() {
        return delegate.wallTimeMillis();
    }

    @Override
    public RandomGenerator random() {
        return delegate.random();
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
        return delegate.schedule(delayNanos, task);
    }

    @Override
    public void execute(Runnable task) {
        delegate.execute(task);
    }

    @Override
    public void deferInput(long untilNanos) {
        delegate.deferInput(untilNanos);
    }

    @Override
    public long getBusyNanos() {
        return delegate.getBusyNanos();
    }
}
