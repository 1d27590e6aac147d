package io.shunt.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Paces the accepted connections of a saturated server. A caller that times out opens a new connection, which costs more
 * than an answer, so serving them all makes every caller time out. The newest go first, because their callers still wait
 * and will reuse them. See journal/bugs/http-reconnect-collapse.md. Only the listening socket's I/O thread calls it.
 */
final class AcceptQueue extends ChannelInboundHandlerAdapter {
    private static final int CONNECTIONS_PER_POLL = 16;

    /** After a longer interval between two polls, the thread takes only one further connection. */
    private static final long MAX_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

    // Past either limit the oldest connection is served, so none is refused or starved.
    private static final long MAX_WAIT_NANOS = SECONDS.toNanos(1);
    private static final int MAX_WAITING_COUNT = 4_096;

    private record Accepted(Channel channel, long acceptedNanos) {}

    private final Predicate<Channel> isAbandoned;
    private final LongSupplier clock;
    private final Deque<Accepted> waiting = new ArrayDeque<>();
    private boolean isScheduled;

    AcceptQueue(Predicate<Channel> isAbandoned, LongSupplier clock) {
        this.isAbandoned = isAbandoned;
        this.clock = clock;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        waiting.addLast(new Accepted((Channel) message, clock.getAsLong()));
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (!isScheduled) {
            serveConnections(context, CONNECTIONS_PER_POLL);
        }
        context.fireChannelReadComplete();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        waiting.forEach(accepted -> accepted.channel().unsafe().closeForcibly());
        waiting.clear();
        context.fireChannelInactive();
    }

    private void serveConnections(ChannelHandlerContext context, int maxCount) {
        long nowNanos = clock.getAsLong();
        while (waiting.size() > MAX_WAITING_COUNT
                || (!waiting.isEmpty() && nowNanos - waiting.getFirst().acceptedNanos() > MAX_WAIT_NANOS)) {
            serveUnlessAbandoned(context, waiting.removeFirst());
        }
        int servedCount = 0;
        while (servedCount < maxCount && !waiting.isEmpty()) {
            servedCount += serveUnlessAbandoned(context, waiting.removeLast()) ? 1 : 0;
        }
        isScheduled = !waiting.isEmpty();
        if (isScheduled) {
            // A new timer runs after the next poll.
            var _ = context.executor()
                    .schedule(
                            () -> serveConnections(
                                    context,
                                    clock.getAsLong() - nowNanos > MAX_POLL_INTERVAL_NANOS ? 1 : CONNECTIONS_PER_POLL),
                            0,
                            NANOSECONDS);
        }
    }

    private boolean serveUnlessAbandoned(ChannelHandlerContext context, Accepted accepted) {
        if (isAbandoned.test(accepted.channel())) {
            // The channel has no event loop yet.
            accepted.channel().unsafe().closeForcibly();
            return false;
        }
        context.fireChannelRead(accepted.channel());
        return true;
    }
}
