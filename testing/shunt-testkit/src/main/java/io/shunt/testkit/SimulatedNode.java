package io.shunt.testkit;

import com.google.protobuf.ByteString;
import io.shunt.protocol.Topology;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.metrics.PacketCounter;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.runtime.Network;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Envelope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One process of a node or client, from start to crash: its event loop, its connections and its components. A peer is
 * reached at its address if a node has called {@link #listen} with it, and otherwise by its node id.
 */
public final class SimulatedNode implements Network {
    private static final long CONNECTION_REFUSAL_NANOS = 200_000;

    private final SimulatedNetwork fabric;
    private final VirtualScheduler scheduler;
    private final @Nullable ByteString tokenHash;
    private final SimulatedEventLoop loop;
    private final NodeContext context;
    private final Map<String, OutboundPeer> peerById = new HashMap<>();
    private final List<Socket> sockets = new ArrayList<>();

    private final PacketCounter packetCounter;
    private final LongAdder frameCounter;

    private List<Component> components = List.of();
    private boolean poweredOff;
    private LongPredicate isSendingLargeMessage = _ -> false;

    SimulatedNode(SimulatedNetwork fabric, VirtualScheduler scheduler, String id, @Nullable ByteString tokenHash) {
        this.fabric = fabric;
        this.scheduler = scheduler;
        this.tokenHash = tokenHash;
        loop = new SimulatedEventLoop(scheduler);
        context = new NodeContext(id, loop, this, new Metrics());
        packetCounter = new PacketCounter(context.metrics());
        frameCounter = context.metrics().getCounter("transport_frames_sent_total");
    }

    public String getId() {
        return context.nodeId();
    }

    public SimulatedEventLoop getLoop() {
        return loop;
    }

    public NodeContext getContext() {
        return context;
    }

    /** Passes {@code topology} to the components, starts them, and accepts connections. */
    public void start(Topology topology, Component... components) {
        for (Component component : components) {
            component.onTopology(topology);
        }
        start(components);
    }

    /** Starts the components, and accepts connections. */
    public void start(Component... components) {
        startAt(getId(), components);
    }

    /** Starts the components, and accepts connections at {@code address} only. Another process can have the same id. */
    public void startAt(String address, Component... components) {
        this.components = List.of(components);
        listen(address);
        this.components.forEach(Component::start);
    }

    public void listen(String address) {
        fabric.bind(address, this);
    }

    /** Ends the process as SIGKILL does: its connections close, and new ones are refused. */
    public void crash() {
        loop.stop();
        components = List.of();
        sockets.stream().filter(socket -> !socket.isClosed()).forEach(Socket::close);
        sockets.clear();
    }

    /** Ends the process without closing its connections. Peers hear nothing until the node has started again. */
    public void powerOff() {
        poweredOff = true;
        crash();
    }

    @Override
    public Peer getPeer(String nodeId) {
        return getOutboundPeer(nodeId);
    }

    @Override
    public void setAddress(String nodeId, String address) {
        getOutboundPeer(nodeId).setAddress(address);
    }

    private OutboundPeer getOutboundPeer(String nodeId) {
        return peerById.computeIfAbsent(nodeId, OutboundPeer::new);
    }

    boolean isSilent() {
        return poweredOff && equals(fabric.findNode(getId()));
    }

    SimulatedNetwork getFabric() {
        return fabric;
    }

    VirtualScheduler getScheduler() {
        return scheduler;
    }

    @Nullable
    ByteString getTokenHash() {
        return tokenHash;
    }

    /** Updates the counters that the real transport has under the same names. */
    void countPacket(List<Envelope> packet) {
        packetCounter.countPacket(packet.getFirst());
        frameCounter.add(packet.size());
    }

    void register(Socket socket) {
        sockets.add(socket);
    }

    void dispatch(Peer sender, Envelope envelope, long delayNanos) {
        List<Component> receivers = components;
        for (int index = 0; index < receivers.size(); index++) {
            receivers.get(index).onMessage(sender, envelope, delayNanos);
        }
        loop.finishEvent();
    }

    /** Scripts {@link Peer#isSendingLargeMessage} for this node's outbound peers, because simulated links have no bandwidth. */
    public void setSendingLargeMessage(BooleanSupplier isSending) {
        setSendingLargeMessageByMaxStall(_ -> isSending.getAsBoolean());
    }

    /** {@code isSending} gets the argument of {@link Peer#isSendingLargeMessage}. */
    public void setSendingLargeMessageByMaxStall(LongPredicate isSending) {
        isSendingLargeMessage = isSending;
    }

    void dispatchDisconnect(Peer peer) {
        components.forEach(component -> component.onDisconnect(peer));
        loop.finishEvent();
    }

    private final class OutboundPeer implements Peer {
        private final String nodeId;
        private @Nullable String address;
        private @Nullable Socket socket;
        private boolean awaitingRefusal;

        private OutboundPeer(String nodeId) {
            this.nodeId = nodeId;
        }

        @Override
        public String getId() {
            return nodeId;
        }

        @Override
        public @Nullable ByteString getTokenHash() {
            return null;
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public boolean isSendingLargeMessage(long maxStallNanos) {
            return isSendingLargeMessage.test(maxStallNanos);
        }

        @Override
        public void send(Envelope envelope) {
            if (socket == null || socket.isClosed()) {
                socket = connect();
            }
            if (socket != null) {
                socket.send(envelope);
            }
        }

        private @Nullable Socket connect() {
            SimulatedNode listener = address == null
                    ? null
                    : fabric.findNode(LoopIds.formatLoopId(address, LoopIds.getLoopIndex(nodeId)));
            SimulatedNode acceptor = listener != null ? listener : fabric.findNode(nodeId);
            if (acceptor != null && !acceptor.loop.isStopped()) {
                return new Socket(SimulatedNode.this, this, acceptor);
            }
            if (!awaitingRefusal && (acceptor == null || !acceptor.poweredOff)) {
                awaitingRefusal = true;
                loop.schedule(CONNECTION_REFUSAL_NANOS, () -> {
                    awaitingRefusal = false;
                    dispatchDisconnect(this);
                });
            }
            return null;
        }

        private void setAddress(String newAddress) {
            if (address != null && !address.equals(newAddress) && socket != null && !socket.isClosed()) {
                socket.close();
                loop.execute(() -> dispatchDisconnect(this));
            }
            address = newAddress;
        }
    }
}
