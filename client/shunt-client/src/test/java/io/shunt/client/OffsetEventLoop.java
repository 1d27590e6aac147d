package io.shunt.client;

import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.ForwardingEventLoop;
import java.util.function.LongSupplier;

/** A loop whose monotonic clock is {@code offsetNanos} ahead, so that time can pass within one handler. */
record OffsetEventLoop(EventLoop delegate, LongSupplier offsetNanos) implements ForwardingEventLoop {
    @Override
    public long nanoTime() {
        return delegate.nanoTime() + offsetNanos.getAsLong();
    }
}
