package io.shunt.protocol.runtime;

import java.util.random.RandomGenerator;

/** Forwards every call to {@link #delegate}. A decorator overrides what it changes. */
public interface ForwardingEventLoop extends EventLoop {
    EventLoop delegate();

    @Override
    default long nanoTime() {
        return delegate().nanoTime();
    }

    @Override
    default long wallTimeMillis() {
        return delegate().wallTimeMillis();
    }

    @Override
    default RandomGenerator random() {
        return delegate().random();
    }

    @Override
    default Cancellable schedule(long delayNanos, Runnable task) {
        return delegate().schedule(delayNanos, task);
    }

    @Override
    default void execute(Runnable task) {
        delegate().execute(task);
    }

    @Override
    default void deferInput(long untilNanos) {
        delegate().deferInput(untilNanos);
    }

    @Override
    default long getBusyNanos() {
        return delegate().getBusyNanos();
    }

    @Override
    default long getCpuNanos() {
        return delegate().getCpuNanos();
    }

    @Override
    default void consumeCpu(long cpuNanos) {
        delegate().consumeCpu(cpuNanos);
    }
}
