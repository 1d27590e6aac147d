package io.shunt.transport;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.runtime.Network;
import io.shunt.protocol.runtime.Peer;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The TCP connections of one event loop of a node or client. Every connection is authenticated before it carries a message, and an
 * address other than loopback requires TLS.
 */
public final class NettyNetwork implements Network, AutoCloseable {
    /** Starts the {@link Peer#getId} of each accepted client. */
    public static final String CLIENT_ID_PREFIX = "client@";

    private static final int MAX_TOKEN_LENGTH = 256;

    private final NetworkContext context;
    private final OutboundPeer.Connector connector;
    private final OutboundPeer.Pacers pacers;
    private final @Nullable NodeCredentials credentials;
    private final Map<String, OutboundPeer> peerById = new HashMap<>();
    private final Map<String, String> addressById = new HashMap<>();
    private final Map<String, LoopPeer> loopPeerById = new HashMap<>();
    private final List<Listener> listeners = new CopyOnWriteArrayList<>();

    /** The networks of all event loops of this process, by loop index. */
    private final List<NettyNetwork> loopNetworks;

    private NettyNetwork(
            NetworkContext context, OutboundPeer.Connector connector, @Nullable NodeCredentials credentials) {
        this(context, connector, credentials, new CopyOnWriteArrayList<>());
        loopNetworks.add(this);
    }

    private NettyNetwork(
            NetworkContext context,
            OutboundPeer.Connector connector,
            @Nullable NodeCredentials credentials,
            List<NettyNetwork> loopNetworks) {
        this.loopNetworks = loopNetworks;
        this.context = context;
        this.connector = connector;
        pacers = new OutboundPeer.Pacers(connector.isClient());
        this.credentials = credentials;
    }

    /**
     * Creates the network of a node.
     *
     * @param faults null, except in a benchmark
     */
    public static NettyNetwork createForNode(
            NettyEventLoop loop, Metrics metrics, NodeCredentials credentials, @Nullable TransportFaults faults) {
        return createForNode(NetworkContext.create(loop, metrics, faults, getBufferLimitBytes()), credentials);
    }

    static NettyNetwork createForNode(NetworkContext context, NodeCredentials credentials) {
        ClusterKey key = new ClusterKey(credentials.clusterSecret());
        var revoked = RevokedCertificates.openForNode(credentials);
        Supplier<SslContext> tls =
                credentials.tls() == null ? null : TlsContexts.createForNodeConnector(credentials.tls());
        return new NettyNetwork(
                context,
                new OutboundPeer.Connector(
                        peerId -> NodeHandshake.createForConnector(key, revoked, credentials.nodeId(), peerId),
                        tls,
                        false),
                credentials);
    }

    /**
     * Creates the network of a client. Components receive a refused handshake as a failed {@code Response} with request
     * id 0, followed by a disconnect.
     *
     * @param caCertificate the PEM file that verifies coordinators; null for plaintext, which works on loopback only
     */
    public static NettyNetwork createForClient(
            NettyEventLoop loop, Metrics metrics, String token, @Nullable Path caCertificate) {
        if (token.length() > MAX_TOKEN_LENGTH) {
            throw new IllegalArgumentException(
                    "token has length=%d, expected at most %d".formatted(token.length(), MAX_TOKEN_LENGTH));
        }
        Supplier<SslContext> tls = caCertificate == null ? null : TlsContexts.createForClientConnector(caCertificate);
        var revoked = new RevokedCertificates(caCertificate);
        return new NettyNetwork(
                NetworkContext.create(loop, metrics, null, getBufferLimitBytes()),
                new OutboundPeer.Connector(peerId -> new ClientHandshake(peerId, token, revoked), tls, true),
                null);
    }

    /**
     * Returns the network of this node's next {@linkplain LoopIds event loop}. It shares the buffer limits, and the
     * addresses at which this network later listens. Every loop must be added before any sends a message.
     */
    public NettyNetwork addLoop(NettyEventLoop loop, Metrics metrics, @Nullable TransportFaults faults) {
        var loopContext = NetworkContext.create(
                loop,
                metrics,
                faults,
                context.resolver(),
                context.sendBudget().createShare(),
                context.receiveBudget().createShare());
        var network = new NettyNetwork(loopContext, connector, requireCredentials(), loopNetworks);
        loopNetworks.add(network);
        return network;
    }

    /** Throws {@link IllegalArgumentException} unless {@code address} has the form {@code host:port}. */
    public static void validateAddress(String address) {
        Sockets.parseAddress(address);
    }

    /** Passes every later message and disconnect to {@code component}. Only the event loop calls it. */
    public void addComponent(Component component) {
        context.components().add(component);
    }

    /** Accepts other nodes at {@code host:port}, and returns the port. It blocks, so the event loop must not call it. */
    public int listenForNodes(String address) {
        NodeCredentials node = requireCredentials();
        ClusterKey key = new ClusterKey(node.clusterSecret());
        var revoked = RevokedCertificates.openForNode(node);
        Supplier<SslContext> tls = node.tls() == null ? null : TlsContexts.createForNodeListener(node.tls());
        return listen(address, tls, _ -> NodeHandshake.createForListener(key, revoked, node.nodeId()));
    }

    /**
     * Accepts clients at {@code host:port}, and returns the port. It blocks, so the event loop must not call it.
     *
     * @param isTokenHashKnown runs on any event loop, with the SHA-256 hash of the token in each handshake; it may
     *     throw a {@code ShuntException}, which the client receives
     */
    public int listenForClients(String address, Predicate<ByteString> isTokenHashKnown) {
        TlsFiles files = requireCredentials().tls();
        Supplier<SslContext> tls = files == null ? null : TlsContexts.createForClientListener(files);
        return listen(address, tls, channel -> {
            String remoteAddress = NetUtil.toSocketAddressString((InetSocketAddress) channel.remoteAddress());
            return new TokenHandshake(CLIENT_ID_PREFIX + remoteAddress, isTokenHashKnown);
        });
    }

    @Override
    public Peer getPeer(String nodeId) {
        if (loopNetworks.size() == 1
                || !LoopIds.getNodeId(nodeId).equals(requireCredentials().nodeId())) {
            return getOutboundPeer(nodeId);
        }
        return loopPeerById.computeIfAbsent(
                nodeId,
                loopId -> new LoopPeer(
                        loopId,
                        loopNetworks.get(LoopIds.getLoopIndex(loopId) % loopNetworks.size()).context,
                        LoopIds.formatLoopId(LoopIds.getNodeId(loopId), loopNetworks.indexOf(this)),
                        context));
    }

    @Override
    public void setAddress(String nodeId, String address) {
        if (!address.equals(addressById.get(nodeId))) {
            getOutboundPeer(nodeId).setAddress(Sockets.parseAddress(address));
            addressById.put(nodeId, address);
        }
    }

    @Override
    public void raiseClusterVersion(int version) {
        context.versions().raiseClusterVersion(version);
    }

    @Override
    public @Nullable String getJoinRefusal() {
        return context.versions().getJoinRefusal();
    }

    VersionNegotiator getVersions() {
        return context.versions();
    }

    /** Closes every socket, once the event loop has flushed what was already sent. Any thread may call it. */
    @Override
    public void close() {
        closeSockets(() -> {});
        context.background().close();
    }

    /** Closes every socket as {@link #close} does, and then runs {@code onClosed} on the event loop. */
    public void closeSockets(Runnable onClosed) {
        context.loop()
                .execute(() -> context.loop().scheduleFlush(() -> {
                    listeners.forEach(Listener::close);
                    peerById.values().forEach(OutboundPeer::close);
                    onClosed.run();
                }));
    }

    /** Send buffers and partly received frames each get this much. Direct memory has the heap's limit by default. */
    private static long getBufferLimitBytes() {
        return Runtime.getRuntime().maxMemory() / 4;
    }

    private OutboundPeer getOutboundPeer(String nodeId) {
        OutboundPeer peer = peerById.get(nodeId);
        if (peer == null) {
            peer = new OutboundPeer(context, connector, pacers, nodeId);
            peerById.put(nodeId, peer);
        }
        return peer;
    }

    private NodeCredentials requireCredentials() {
        return requireNonNull(credentials, "a client's network cannot listen");
    }

    private int listen(
            String address, @Nullable Supplier<SslContext> tls, Function<Channel, Handshake> handshakeFactory) {
        List<Listener> loopListeners = new ArrayList<>();
        for (NettyNetwork network : loopNetworks) {
            loopListeners.add(new Listener(network.context, address, tls, handshakeFactory));
            network.listeners.add(loopListeners.getLast());
        }
        return loopListeners.getFirst().bind(loopListeners);
    }
}
