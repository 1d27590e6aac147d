package io.shunt.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.LocalPeer;
import io.shunt.protocol.runtime.Network;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Request;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A client inside a coordinator, which routes the small screens of HTTP callers as a Java client would. Such callers choose
 * random coordinators, so otherwise every coordinator would write to every replica group in every flush. It uses the
 * node's own connections, and opens them with its first screen. See journal/decisions/http-forwarding.md.
 */
public final class ScreenForwarder implements Component {
    private final NodeContext context;
    private final ClientEngine engine;
    private final AtomicBoolean hasForwarded = new AtomicBoolean();
    private @Nullable Topology topology;
    private boolean isStarted;

    /** {@code coordinator} is the one on this node. */
    public ScreenForwarder(NodeContext context, Component coordinator) {
        this.context = context;
        engine = ClientEngine.createForForwarding(context.loop(), new NodeNetwork(coordinator), context.metrics());
    }

    /**
     * Returns a client that forwards under {@code tokenHash} its small screens, and the writes that this coordinator refuses for
     * their times, because its clock may be wrong. It sends all else through {@code localEngine}.
     */
    public ShuntClient createClient(ClientEngine localEngine, ByteString tokenHash) {
        return new ShuntClient(localEngine, new ScanSubmitter() {
            @Override
            public CompletableFuture<ScreenResult> submitScreen(
                    Request request, Deadline deadline, @Nullable String station) {
                return ScreenCall.isSmall(request)
                        ? getStartedEngine().submitScreen(addTokenHash(request, tokenHash), deadline, station)
                        : localEngine.submitScreen(request, deadline, station);
            }

            @Override
            public CompletableFuture<Void> submitStore(Request request, Deadline deadline, @Nullable String station) {
                return CallFutures.recoverFailure(
                        localEngine.submitStore(request, deadline, station),
                        ErrorCode.OUTSIDE_RETENTION,
                        () -> getStartedEngine().submitStore(addTokenHash(request, tokenHash), deadline, station));
            }
        });
    }

    private static Request addTokenHash(Request request, ByteString tokenHash) {
        return request.toBuilder().setForwardedTokenHash(tokenHash).build();
    }

    private ClientEngine getStartedEngine() {
        if (!hasForwarded.get() && !hasForwarded.getAndSet(true)) {
            context.loop().execute(this::startEngine);
        }
        return engine;
    }

    private void startEngine() {
        isStarted = true;
        engine.onTopology(requireNonNull(topology));
        engine.start();
    }

    @Override
    public void onTopology(Topology newTopology) {
        topology = newTopology;
        if (isStarted) {
            engine.onTopology(newTopology);
        }
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        if (sender.getTokenHash() == null && envelope.getClient().hasStatus()) {
            engine.onMessage(sender, envelope, delayNanos);
        }
    }

    @Override
    public void onDisconnect(Peer peer) {
        engine.onDisconnect(peer);
    }

    /** The node's connections, and a pair of in-process peers to its own coordinator. */
    private final class NodeNetwork implements Network {
        private final Peer coordinatorPeer;
        private final Peer forwarderPeer;

        NodeNetwork(Component coordinator) {
            forwarderPeer = new LocalPeer("forwarder", null, context.loop(), (_, reply) -> deliverReply(reply));
            coordinatorPeer = new LocalPeer(
                    context.nodeId(),
                    null,
                    context.loop(),
                    (_, request) -> coordinator.onMessage(forwarderPeer, request, 0));
        }

        private void deliverReply(Envelope reply) {
            engine.onMessage(coordinatorPeer, reply, 0);
        }

        @Override
        public Peer getPeer(String nodeId) {
            return nodeId.equals(context.nodeId())
                    ? coordinatorPeer
                    : context.network().getPeer(nodeId);
        }

        /** The node's network has the internal address, which the client address must not replace. */
        @Override
        public void setAddress(String nodeId, String clientAddress) {}
    }
}
