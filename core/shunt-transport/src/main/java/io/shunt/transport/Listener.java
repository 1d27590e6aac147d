package io.shunt.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.ssl.SslContext;
import io.shunt.protocol.Peer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A listening socket and the connections that it accepted. */
final class Listener implements Connection.Owner {
    private static final Logger LOG = LoggerFactory.getLogger(Listener.class);
    private static final int MAX_CONNECTION_COUNT = 10_000;

    /** Past this count the oldest handshake is closed, so idle sockets cannot keep an authentic peer out. */
    private static final int MAX_HANDSHAKE_COUNT = 1_024;

    private static final long LOG_INTERVAL_NANOS = SECONDS.toNanos(10);

    private final NetworkContext network;
    private final Function<Channel, Handshake> handshakeFactory;
    private final @Nullable SslContext tls;
    private final SequencedSet<Connection> handshakingConnections = new LinkedHashSet<>();
    private final Set<Connection> establishedConnections = new LinkedHashSet<>();
    private final String address;
    private final Channel serverChannel;
    private long nextLogNanos;

    /** Binds {@code address}, and blocks until that is done. */
    Listener(
            NetworkContext network,
            String address,
            @Nullable SslContext tls,
            Function<Channel, Handshake> handshakeFactory) {
        this.network = network;
        this.handshakeFactory = handshakeFactory;
        this.address = address;
        this.tls = tls;
        InetSocketAddress parsed = Sockets.parseAddress(address);
        InetSocketAddress resolved = new InetSocketAddress(parsed.getHostString(), parsed.getPort());
        if (resolved.isUnresolved()) {
            throw new IllegalArgumentException("address=" + address + " has an unknown host");
        }
        if (tls == null && !resolved.getAddress().isLoopbackAddress()) {
            throw new IllegalArgumentException("address=" + address + " is not loopback, so it requires TLS");
        }
        ChannelFuture binding = Sockets.createServerBootstrap(network.loop(), this::accept)
                .bind(resolved)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new UncheckedIOException(
                    "cannot listen on address=" + address + ": "
                            + binding.cause().getMessage(),
                    new IOException(binding.cause()));
        }
        serverChannel = binding.channel();
    }

    int getPort() {
        return ((InetSocketAddress) serverChannel.localAddress()).getPort();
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
        var _ = serverChannel.close();
        IOException cause = new IOException("the network was closed");
        List.copyOf(handshakingConnections).forEach(connection -> connection.close(cause));
        List.copyOf(establishedConnections).forEach(connection -> connection.close(cause));
    }

    private void accept(Channel channel) {
        Connection connection = new Connection(network, handshakeFactory.apply(channel), this);
        connection.attach(channel, tls == null ? null : tls.newHandler(channel.alloc()));
        handshakingConnections.add(connection);
        if (establishedConnections.size() >= MAX_CONNECTION_COUNT) {
            connection.close(new IOException("connection_count=" + MAX_CONNECTION_COUNT + " is the limit"));
        } else if (handshakingConnections.size() > MAX_HANDSHAKE_COUNT) {
            handshakingConnections
                    .getFirst()
                    .close(new IOException("handshake_count=" + MAX_HANDSHAKE_COUNT + " is the limit"));
        }
    }
}
