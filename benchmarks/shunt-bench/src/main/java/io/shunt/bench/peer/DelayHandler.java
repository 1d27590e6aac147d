package io.shunt.bench.peer;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.shunt.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.LongSupplier;

/** Delays the bytes that one connection sends, in order. It injects round trips and the faults {@code delay} and {@code connection_stall}. */
public final class DelayHandler extends ChannelOutboundHandlerAdapter {
    private record Write(Object message, ChannelPromise promise) {}

    private final EventLoop loop;
    private final LongSupplier delayNanos;
    private final Queue<List<Write>> delayedFlushes = new ArrayDeque<>();
    private List<Write> unflushedWrites = new ArrayList<>();
    private long lastDueNanos;

    public DelayHandler(EventLoop loop, LongSupplier delayNanos) {
        this.loop = loop;
        this.delayNanos = delayNanos;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        unflushedWrites.add(new Write(message, promise));
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        if (unflushedWrites.isEmpty()) {
            return;
        }
        delayedFlushes.add(unflushedWrites);
        unflushedWrites = new ArrayList<>();
        long nowNanos = loop.nanoTime();
        lastDueNanos = Math.max(lastDueNanos, nowNanos + delayNanos.getAsLong());
        if (lastDueNanos == nowNanos) {
            sendOldestFlush(context);
        } else {
            loop.schedule(lastDueNanos - nowNanos, () -> sendOldestFlush(context));
        }
    }

    private void sendOldestFlush(ChannelHandlerContext context) {
        for (Write write : delayedFlushes.remove()) {
            var _ = context.write(write.message(), write.promise());
        }
        context.flush();
    }
}
