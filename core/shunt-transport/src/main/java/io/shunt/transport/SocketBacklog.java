package io.shunt.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;

/**
 * What the kernel knows about input that has waited for a busy or paused process.
 *
 * @param waitNanos a lower bound of the time since the socket's newest byte arrived
 * @param isAbandoned whether that input is old, and its sender has closed the connection since
 */
public record SocketBacklog(long waitNanos, boolean isAbandoned) {
    private static final SocketBacklog UNKNOWN = new SocketBacklog(0, false);

    /** The kernel counts in ticks, which last up to this long. */
    private static final long MAX_TICK_MILLIS = 10;

    /** A sender that shuts down its output together with its request may still read the response. */
    private static final long MIN_ABANDONED_WAIT_MILLIS = 50;

    private static final int TCP_CLOSE_WAIT = 8;

    /** Reports no wait for a channel that is closed, or does not use epoll. */
    public static SocketBacklog measureBacklog(Channel channel) {
        if (!(channel instanceof EpollSocketChannel socket) || !socket.isOpen()) {
            return UNKNOWN;
        }
        EpollTcpInfo info = socket.tcpInfo();
        return new SocketBacklog(
                MILLISECONDS.toNanos(Math.max(0, info.lastDataRecv() - MAX_TICK_MILLIS)),
                info.state() == TCP_CLOSE_WAIT && info.lastDataRecv() >= MIN_ABANDONED_WAIT_MILLIS);
    }
}
