package io.shunt.node.fault;

import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.ForwardingEventLoop;
import java.util.function.Supplier;

/** Offsets the wall clock, and leaves the monotonic clock as it is. */
record SkewedEventLoop(EventLoop delegate, Supplier<FaultSettings> settings) implements ForwardingEventLoop {
    @Override
    public long wallTimeMillis() {
        return delegate.wallTimeMillis() + settings.get().clockOffsetMillis();
    }
}
