package io.shunt.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.shunt.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Applies {@link TransportFaults} to one connection. Each outbound buffer holds whole frames, so dropping one keeps the
 * stream intact.
 */
final class FaultHandler extends ChannelDuplexHandler {
    private static final long HEAL_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    private final TransportFaults faults;
    private final EventLoop loop;
    private final Connection connection;
    private final Queue<DelayedWrite> delayedWrites = new ArrayDeque<>();
    private boolean releaseScheduled;

    FaultHandler(TransportFaults faults, EventLoop loop, Connection connection) {
        this.faults = faults;
        this.loop = loop;
        this.connection = connection;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (!connection.isEstablished()) {
            advanceHandshake(context, (Frame) message);
        } else if (!faults.dropsReceivedFrom(connection.getId())) {
            context.fireChannelRead(message);
        }
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        long delayNanos =
                faults.getDelayNanos(connection.getId(), context.channel().parent() != null);
        DelayedWrite write = new DelayedWrite((ByteBuf) message, promise, loop.nanoTime() + delayNanos);
        if (connection.isEstablished() && faults.dropsSentTo(connection.getId())) {
            write.buffer().release();
            promise.trySuccess();
        } else {
            delayedWrites.add(write);
        }
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        long nowNanos = loop.nanoTime();
        while (!delayedWrites.isEmpty()
                && (delayedWrites.element().dueNanos() <= nowNanos
                        || !context.channel().isActive())) {
            DelayedWrite write = delayedWrites.remove();
            var _ = context.write(write.buffer(), write.promise());
        }
        context.flush();
        if (!delayedWrites.isEmpty() && !releaseScheduled) {
            releaseScheduled = true;
            loop.schedule(delayedWrites.element().dueNanos() - nowNanos, () -> {
                releaseScheduled = false;
                flush(context);
            });
        }
    }

    /** Holds a handshake frame while either direction is cut, as TCP's retransmission would. */
    private void advanceHandshake(ChannelHandlerContext context, Frame frame) {
        String peerId = connection.getClaimedId(frame);
        if (!faults.dropsReceivedFrom(peerId) && !faults.dropsSentTo(peerId)) {
            context.fireChannelRead(frame);
        } else if (context.channel().isActive()) {
            loop.schedule(HEAL_CHECK_INTERVAL_NANOS, () -> advanceHandshake(context, frame));
        }
    }

    private record DelayedWrite(ByteBuf buffer, ChannelPromise promise, long dueNanos) {}
}
