package io.shunt.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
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
    private final AtomicBoolean hasScreened = new AtomicBoolean();
    private @Nullable Topology topology;
    private boolean isStarted;

    /** {@code coordinator} is the one on this node. */
    public ScreenForwarder(NodeContext context, Component coordinator) {
        this.context = context;
        engine = ClientEngine.createForForwarding(context.loop(), new NodeNetwork(coordinator), context.metrics());
    }

    /** Returns a client that forwards small screens under {@code tokenHash}, and sends all else through {@code localEngine}. */
    public ShuntClient createClient(ClientEngine localEngine, ByteString tokenHash) {
        return new ShuntClient(
                localEngine,
                (request, deadline, station) -> ScreenCall.isSmall(request)
                        ? forwardScreen(
                                request.toBuilder()
                                        .setForwardedTokenHash(tokenHash)
                                        .build(),
                                deadline,
                                station)
                        : localEngine.submitScreen(request, deadline, station));
    }

    private CompletableFuture<ScreenResult> forwardScreen(
            Request request, Deadline deadline, @Nullable String station) {
        if (!hasScreened.get() && !hasScreened.getAndSet(true)) {
            context.loop().execute(this::startEngine);
        }
        return engine.submitScreen(request, deadline, station);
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
