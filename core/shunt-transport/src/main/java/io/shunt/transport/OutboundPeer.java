package io.shunt.transport;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.security.GeneralSecurityException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A peer that this process connects to: on the first send, and on the first send after each disconnect. A client sends its large
 * requests on a second connection, so that its small ones do not wait behind them on a slow link. Both close together.
 */
final class OutboundPeer implements Peer, Connection.Owner {
    private static final Logger LOG = LoggerFactory.getLogger(OutboundPeer.class);
    private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(10);
    private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(250);

    private final NetworkContext network;
    private final Connector connector;
    private final Pacers pacers;
    private final String peerId;

    /** The IP addresses of the host name that were tried since the last established connection. */
    private final Set<InetAddress> triedAddresses = new HashSet<>();

    private @Nullable InetSocketAddress address;
    private @Nullable Connection connection;
    private @Nullable Connection bulkConnection;
    private long lastBulkRequestId;
    private long backoffNanos = MIN_BACKOFF_NANOS;
    private long nextAttemptNanos;

    /** The connections that have closed since the start of the last established one, up to 2. */
    private int closedCount;

    private boolean failureLogged;
    private boolean closed;

    /**
     * How a network opens connections.
     *
     * @param isClient whether components receive a refused handshake, as a response with request id 0
     */
    record Connector(
            Function<String, Handshake> handshakeFactory,
            @Nullable Supplier<SslContext> tls,
            boolean isClient) {}

    /** The peers of one network share them. A broken connection to a running peer does not wait behind the dead peers. */
    record Pacers(ReconnectPacer firstAttempts, ReconnectPacer laterAttempts) {
        Pacers(boolean isClient) {
            this(new ReconnectPacer(/* isClient= */ false), new ReconnectPacer(isClient));
        }
    }

    OutboundPeer(NetworkContext network, Connector connector, Pacers pacers, String peerId) {
        this.pacers = pacers;
        this.network = network;
        this.connector = connector;
        this.peerId = peerId;
    }

    @Override
    public String getId() {
        return peerId;
    }

    @Override
    public @Nullable ByteString getTokenHash() {
        return null;
    }

    @Override
    public void send(Envelope envelope) {
        if (closed) {
            return;
        }
        if (connection == null) {
            Connection newConnection = createConnection();
            connection = newConnection;
            network.loop().schedule(nextAttemptNanos - network.loop().nanoTime(), () -> paceAttempt(newConnection));
        }
        if (!connector.isClient()) {
            connection.send(envelope);
        } else if (envelope.getSerializedSize() > Frame.MAX_SMALL_PAYLOAD_BYTES && connection.isEstablished()) {
            sendInBulk(envelope);
        } else {
            connection.send(envelope);
            ClientMessage message = envelope.getClient();
            // A coordinator knows a request by its connection and id, and ignores an unknown one. Ids increase.
            if (bulkConnection != null
                    && message.hasCancelRequestId()
                    && message.getCancelRequestId() <= lastBulkRequestId) {
                bulkConnection.send(envelope);
            }
        }
    }

    private void sendInBulk(Envelope envelope) {
        if (bulkConnection == null) {
            Connection newConnection = createConnection();
            bulkConnection = newConnection;
            // A host name can have several addresses, of which only this one is known to answer.
            String host = requireNonNull(address).getHostString();
            InetSocketAddress resolved = requireNonNull(connection).getRemoteAddress();
            network.loop().execute(() -> connect(newConnection, host, resolved));
        }
        lastBulkRequestId = envelope.getClient().getRequest().getId();
        bulkConnection.send(envelope);
    }

    private Connection createConnection() {
        return new Connection(network, connector.handshakeFactory().apply(LoopIds.getNodeId(peerId)), this);
    }

    @Override
    public int getWireVersion() {
        return connection != null && connection.isEstablished()
                ? connection.getWireVersion()
                : network.versions().getMinWireVersion();
    }

    @Override
    public boolean isWritable() {
        return (connection == null || connection.isWritable())
                && (bulkConnection == null || bulkConnection.isWritable());
    }

    @Override
    public boolean isSendingLargeMessage(long maxStallNanos) {
        return (connection != null && connection.isSendingLargeMessage(maxStallNanos))
                || (bulkConnection != null && bulkConnection.isSendingLargeMessage(maxStallNanos));
    }

    @Override
    public Peer getPeer(Connection source) {
        return this;
    }

    @Override
    public void onEstablished(Connection source) {
        backoffNanos = MIN_BACKOFF_NANOS;
        closedCount = 0;
        failureLogged = false;
        triedAddresses.clear();
    }

    @Override
    public void onClosed(Connection source, Throwable cause) {
        if (!source.equals(connection) && !source.equals(bulkConnection)) {
            return;
        }
        Connection other = source.equals(connection) ? bulkConnection : connection;
        connection = null;
        bulkConnection = null;
        if (other != null) {
            other.close(cause);
        }
        closedCount = Math.min(closedCount + 1, 2);
        nextAttemptNanos = network.loop().nanoTime() + network.loop().random().nextLong(backoffNanos / 2, backoffNanos);
        backoffNanos = Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos);
        LOG.debug("The connection to peer={} at address={} closed: {}", peerId, address, cause.toString());
        if (cause instanceof ShuntException refusal) {
            reportRefusal(refusal);
        } else if (cause instanceof GeneralSecurityException
                || (cause instanceof SSLException && !source.isEstablished())) {
            reportRefusal(new ShuntException(
                    ErrorCode.UNAUTHENTICATED,
                    "cannot authenticate peer=" + peerId + ": "
                            + findRootCause(cause).getMessage()));
        }
        network.dispatchDisconnect(this);
    }

    void setAddress(InetSocketAddress newAddress) {
        boolean moved = address != null && !address.equals(newAddress);
        address = newAddress;
        if (moved) {
            disconnect("the address changed");
            nextAttemptNanos = 0;
            closedCount = 0;
        }
    }

    void close() {
        closed = true;
        disconnect("the network was closed");
    }

    private static Throwable findRootCause(Throwable error) {
        return error.getCause() == null ? error : findRootCause(error.getCause());
    }

    private void disconnect(String reason) {
        if (connection != null) {
            connection.close(new IOException(reason));
        }
    }

    private void reportRefusal(ShuntException refusal) {
        network.failedHandshakeCount().increment();
        if (connector.isClient()) {
            Response response = Response.newBuilder()
                    .setFailure(Failures.fromException(refusal))
                    .build();
            ClientMessage message =
                    ClientMessage.newBuilder().setResponse(response).build();
            network.dispatchMessage(
                    this, Envelope.newBuilder().setClient(message).build(), 0);
        } else if (!failureLogged) {
            failureLogged = true;
            LOG.warn("{}", refusal.getMessage());
        }
    }

    private void paceAttempt(Connection target) {
        ReconnectPacer pacer = closedCount == 1 ? pacers.firstAttempts() : pacers.laterAttempts();
        long delayNanos =
                closedCount == 0 ? 0 : pacer.reserveAttempt(network.loop().nanoTime());
        if (delayNanos == 0) {
            resolveAddress(target);
        } else {
            network.loop().schedule(delayNanos, () -> resolveAddress(target));
        }
    }

    private void resolveAddress(Connection target) {
        if (address == null) {
            target.close(new UnknownHostException("the peer has no address"));
            return;
        }
        String host = address.getHostString();
        int port = address.getPort();
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) {
            connect(target, host, new InetSocketAddress(literal, port));
        } else {
            var _ = network.resolver()
                    .resolveHost(host)
                    .whenComplete((resolved, failure) -> network.loop().execute(() -> {
                        if (failure == null) {
                            connect(target, host, new InetSocketAddress(selectAddress(resolved), port));
                        } else {
                            target.close(failure);
                        }
                    }));
        }
    }

    /** Returns each address in turn, in whatever order successive lookups list them. */
    private InetAddress selectAddress(List<InetAddress> addresses) {
        if (triedAddresses.containsAll(addresses)) {
            triedAddresses.clear();
        }
        return addresses.stream().filter(triedAddresses::add).findFirst().orElseThrow();
    }

    /** Returns a handler that replaces itself by TLS once the socket has connected. The engine doubles the cost of a refused attempt. */
    private static ChannelHandler createTlsStarter(Supplier<SslContext> tls, String host, int port) {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelActive(ChannelHandlerContext context) {
                SslHandler handler = tls.get().newHandler(context.alloc(), host, port);
                context.pipeline().replace(this, null, Connection.configureTls(handler));
                context.fireChannelActive();
            }
        };
    }

    private void connect(Connection target, String host, InetSocketAddress resolved) {
        if (target.isClosed()) {
            return;
        }
        Supplier<SslContext> tls = connector.tls();
        if (tls == null && !resolved.getAddress().isLoopbackAddress()) {
            target.close(new GeneralSecurityException("host=" + host + " is not loopback, so it requires TLS"));
            return;
        }
        int loopIndex = LoopIds.getLoopIndex(peerId);
        var _ = Sockets.createBootstrap(network.loop(), channel -> {
                    if (connector.isClient()) {
                        Sockets.limitUnsentBytes(channel);
                    }
                    if (loopIndex > 0) {
                        channel.pipeline().addLast(LoopPrefix.createWriter(loopIndex));
                    }
                    if (tls != null) {
                        channel.pipeline().addLast(createTlsStarter(tls, host, resolved.getPort()));
                    }
                    target.attach(channel, null);
                })
                .connect(resolved)
                .addListener(attempt -> {
                    if (!attempt.isSuccess()) {
                        target.close(attempt.cause());
                    }
                });
    }
}
