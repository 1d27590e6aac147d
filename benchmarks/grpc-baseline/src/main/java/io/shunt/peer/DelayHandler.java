package io.shunt.peer;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.shunt.protocol.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.LongSupplier;

/** Delays the bytes that one connection sends, in order. It injects round trips and the {@code delay} fault. */
final class DelayHandler extends ChannelOutboundHandlerAdapter {
    private record Write(Object message, ChannelPromise promise) {}

    private final EventLoop loop;
    private final LongSupplier delayNanos;
    private final Queue<List<Write>> delayedFlushes = new ArrayDeque<>();
    private List<Write> unflushedWrites = new ArrayList<>();
    private long lastDueNanos;

    DelayHandler(EventLoop loop, LongSupplier delayNanos) {
        this.loop = loop;
        this.delayNanos = delayNanos;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (delayedFlushes.isEmpty() && unflushedWrites.isEmpty() && delayNanos.getAsLong() == 0) {
            var _ = context.write(message, promise);
        } else {
            unflushedWrites.add(new Write(message, promise));
        }
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        context.flush();
        if (unflushedWrites.isEmpty()) {
            return;
        }
        delayedFlushes.add(unflushedWrites);
        unflushedWrites = new ArrayList<>();
        lastDueNanos = Math.max(lastDueNanos, loop.nanoTime() + delayNanos.getAsLong());
        loop.schedule(lastDueNanos - loop.nanoTime(), () -> {
            for (Write write : delayedFlushes.remove()) {
                var _ = context.write(write.message(), write.promise());
            }
            context.flush();
        });
    }
}
