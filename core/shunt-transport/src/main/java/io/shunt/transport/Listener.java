package io.shunt.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.ssl.SslContext;
import io.shunt.protocol.runtime.Peer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections that one event loop has accepted at one address. The first loop's listener also has the socket. */
final class Listener implements Connection.Owner {
    private static final Logger LOG = LoggerFactory.getLogger(Listener.class);
    private static final int MAX_CONNECTION_COUNT = 10_000;

    /** Past this count the oldest handshake is closed, so idle sockets cannot keep an authentic peer out. */
    private static final int MAX_HANDSHAKE_COUNT = 1_024;

    private static final long LOG_INTERVAL_NANOS = SECONDS.toNanos(10);

    private final NetworkContext network;
    private final Function<Channel, Handshake> handshakeFactory;
    private final @Nullable Supplier<SslContext> tls;
    private final SequencedSet<Connection> handshakingConnections = new LinkedHashSet<>();
    private final Set<Connection> establishedConnections = new LinkedHashSet<>();
    private final String address;
    private volatile @Nullable Channel serverChannel;
    private long nextLogNanos;
    private boolean closed;

    Listener(
            NetworkContext network,
            String address,
            @Nullable Supplier<SslContext> tls,
            Function<Channel, Handshake> handshakeFactory) {
        this.network = network;
        this.handshakeFactory = handshakeFactory;
        this.address = address;
        this.tls = tls;
    }

    /** Binds the address, and blocks until it can return the port. {@code loopListeners} start with this one. */
    int bind(List<Listener> loopListeners) {
        InetSocketAddress parsed = Sockets.parseAddress(address);
        InetSocketAddress resolved = new InetSocketAddress(parsed.getHostString(), parsed.getPort());
        if (resolved.isUnresolved()) {
            throw new IllegalArgumentException("address=" + address + " has an unknown host");
        }
        if (tls == null && !resolved.getAddress().isLoopbackAddress()) {
            throw new IllegalArgumentException("address=" + address + " is not loopback, so it requires TLS");
        }
        ChannelFuture binding = Sockets.createServerBootstrap(network.loop(), channel -> route(channel, loopListeners))
                .bind(resolved)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new UncheckedIOException(
                    "cannot listen on address=" + address + ": "
                            + binding.cause().getMessage(),
                    new IOException(binding.cause()));
        }
        serverChannel = binding.channel();
        return ((InetSocketAddress) binding.channel().localAddress()).getPort();
    }

    @Override
    public Peer getPeer(Connection connection) {
        return connection;
    }

    @Override
    public void onEstablished(Connection connection) {
        handshakingConnections.remove(connection);
        establishedConnections.add(connection);
    }

    @Override
    public void onClosed(Connection connection, Throwable cause) {
        if (establishedConnections.remove(connection)) {
            network.dispatchDisconnect(connection);
            return;
        }
        handshakingConnections.remove(connection);
        network.failedHandshakeCount().increment();
        if (network.loop().nanoTime() >= nextLogNanos) {
            nextLogNanos = network.loop().nanoTime() + LOG_INTERVAL_NANOS;
            LOG.warn("A handshake on address={} failed: {}", address, cause.toString());
        }
    }

    void close() {
        closed = true;
        Channel server = serverChannel;
        if (server != null) {
            var _ = server.close();
        }
        IOException cause = new IOException("the network was closed");
        List.copyOf(handshakingConnections).forEach(connection -> connection.close(cause));
        List.copyOf(establishedConnections).forEach(connection -> connection.close(cause));
    }

    /** A channel counts as a handshake of this loop until its first byte, so an idle one is bounded like any other. */
    private void route(Channel channel, List<Listener> loopListeners) {
        Connection connection = accept(channel);
        channel.pipeline().addFirst(LoopPrefix.createReader((input, loopIndex) -> {
            channel.config().setAutoRead(false);
            handshakingConnections.remove(connection);
            connection.detach();
            // The topology may name more loops than this process has.
            Listener target = loopListeners.get(loopIndex % loopListeners.size());
            var _ = channel.deregister().addListener(_ -> target.adopt(channel, input));
        }));
    }

    /** Takes over a channel from which {@code input} was already read. Any thread may call it. */
    private void adopt(Channel channel, ByteBuf input) {
        var _ = network.loop().getIoLoop().register(channel).addListener(registration -> {
            if (registration.isSuccess() && !closed) {
                accept(channel);
                channel.pipeline().fireChannelRead(input).fireChannelReadComplete();
                channel.config().setAutoRead(true);
            } else {
                var _ = channel.close();
            }
        });
    }

    private Connection accept(Channel channel) {
        Connection connection = new Connection(network, handshakeFactory.apply(channel), this);
        connection.attach(channel, tls == null ? null : tls.get().newHandler(channel.alloc()));
        handshakingConnections.add(connection);
        if (establishedConnections.size() >= MAX_CONNECTION_COUNT) {
            connection.close(new IOException("connection_count=" + MAX_CONNECTION_COUNT + " is the limit"));
        } else if (handshakingConnections.size() > MAX_HANDSHAKE_COUNT) {
            handshakingConnections
                    .getFirst()
                    .close(new IOException("handshake_count=" + MAX_HANDSHAKE_COUNT + " is the limit"));
        }
        return connection;
    }
}
