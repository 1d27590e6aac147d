package io.shunt.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollSocketChannelConfig;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The platform's socket implementation, and the options of every socket. */
public final class Sockets {
    static final ByteBufAllocator ALLOCATOR = createAllocator(
            Runtime.getRuntime().availableProcessors(), Runtime.getRuntime().maxMemory());

    /** More consecutive retransmission timeouts mean that the peer is cut off. */
    private static final int MAX_ORDINARY_RETRANSMIT_COUNT = 3;

    /** The kernel first repeats a SYN after 1 s and then backs off, so a new attempt notices a healed network sooner. */
    private static final int CONNECT_TIMEOUT_MILLIS = 1_000;

    /**
     * The kernel closes a connection whose data is unacknowledged for this long. A paused process keeps its
     * connections, because its kernel acknowledges; a partitioned or powered-off host loses them before the
     * retransmission interval passes 0.8 s.
     */
    private static final int USER_TIMEOUT_MILLIS = 1_500;

    private static final int KEEPALIVE_IDLE_SECONDS = 30;
    private static final int KEEPALIVE_INTERVAL_SECONDS = 1;

    private Sockets() {}

    /**
     * Returns a pool with a direct arena for each processor. Its chunks have 1 MiB with one processor, because a host can have
     * hundreds of such nodes, and with a small heap, which also limits direct memory. Otherwise they have 8 MiB: a busy
     * coordinator fills several MiB in one flush, and each further chunk is mapped, zeroed and unmapped for one use.
     */
    static PooledByteBufAllocator createAllocator(int processorCount, long maxHeapBytes) {
        boolean hasLargeChunks = processorCount > 1 && maxHeapBytes / processorCount >= 64 << 20;
        return new PooledByteBufAllocator(true, 1, processorCount, 8192, hasLargeChunks ? 10 : 7, 256, 64, true);
    }

    public static IoHandlerFactory createIoHandlerFactory() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    /** Returns a bootstrap for connections on {@code loop}, to resolved addresses. */
    public static Bootstrap createBootstrap(NettyEventLoop loop, Consumer<Channel> initializer) {
        return new Bootstrap()
                .group(loop.getIoLoop())
                .channelFactory(() -> Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel())
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(new Initializer(initializer));
    }

    public static ServerBootstrap createServerBootstrap(NettyEventLoop loop, Consumer<Channel> initializer) {
        return new ServerBootstrap()
                .group(loop.getIoLoop())
                .channelFactory(Sockets::createServerChannel)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new Initializer(initializer));
    }

    /** Returns a listening socket for the threads of {@link #createIoHandlerFactory}. */
    public static ServerChannel createServerChannel() {
        return Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    }

    /** Parses {@code host:port} or {@code [IPv6]:port}, without a name lookup. */
    static InetSocketAddress parseAddress(String address) {
        int separatorIndex = address.lastIndexOf(':');
        String port = address.substring(separatorIndex + 1);
        if (separatorIndex <= 0 || !port.matches("[0-9]{1,5}") || Integer.parseInt(port) > 65_535) {
            throw new IllegalArgumentException("address=\"" + address + "\", expected host:port");
        }
        String host = address.substring(0, separatorIndex).replace("[", "").replace("]", "");
        return InetSocketAddress.createUnresolved(host, Integer.parseInt(port));
    }

    /** Keeps the rest of a large frame out of the kernel's buffer, where its progress would be invisible. */
    static void limitUnsentBytes(Channel channel) {
        if (channel.config() instanceof EpollSocketChannelConfig config) {
            config.setTcpNotSentLowAt(Frame.MAX_SMALL_PAYLOAD_BYTES);
        }
    }

    /** Returns the time since the kernel last sent data, or null if it only retransmits, or the channel is closed or lacks epoll. */
    public static @Nullable Duration measureSendIdleTime(Channel channel) {
        if (!(channel instanceof EpollSocketChannel socket) || !socket.isOpen()) {
            return null;
        }
        EpollTcpInfo info = socket.tcpInfo();
        return info.retransmits() > MAX_ORDINARY_RETRANSMIT_COUNT ? null : Duration.ofMillis(info.lastDataSent());
    }

    /**
     * Returns for how long an open epoll channel has sent no data, as to a paused process, or has received no acknowledgement, as
     * from a dead host.
     */
    static Duration measureStallTime(Channel channel) {
        EpollTcpInfo info = ((EpollSocketChannel) channel).tcpInfo();
        return Duration.ofMillis(Math.max(info.lastDataSent(), info.lastAckRecv()));
    }

    private static final class Initializer extends ChannelInitializer<Channel> {
        private final Consumer<Channel> initializer;

        Initializer(Consumer<Channel> initializer) {
            this.initializer = initializer;
        }

        @Override
        protected void initChannel(Channel channel) {
            ChannelConfig config = channel.config();
            config.setAllocator(ALLOCATOR);
            config.setOption(ChannelOption.TCP_NODELAY, true);
            config.setOption(ChannelOption.SO_KEEPALIVE, true);
            if (config instanceof EpollSocketChannelConfig epollConfig) {
                epollConfig
                        .setTcpUserTimeout(USER_TIMEOUT_MILLIS)
                        .setTcpKeepIdle(KEEPALIVE_IDLE_SECONDS)
                        .setTcpKeepIntvl(KEEPALIVE_INTERVAL_SECONDS);
            }
            initializer.accept(channel);
        }
    }
}
