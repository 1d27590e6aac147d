package io.shunt.node;

import com.google.protobuf.ByteString;
import io.shunt.protocol.Component;
import io.shunt.protocol.CoordinatorRouting;
import io.shunt.protocol.LoadDigest;
import io.shunt.protocol.Network;
import io.shunt.protocol.NodeContext;
import io.shunt.protocol.Peer;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Member;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** Adds the {@link LoadDigest} to a node's pin requests, pin replies and responses to clients. It sends no packet itself. */
final class LoadGossip implements Component, Network {
    private final NodeContext context;
    private LoadDigest digest = new LoadDigest(-1, 0);
    private DoubleSupplier ownLoad = () -> 0;
    private int ownIndex = -1;
    private boolean isStarted;

    LoadGossip(NodeContext context) {
        this.context = context;
    }

    void setOwnLoad(DoubleSupplier newOwnLoad) {
        ownLoad = newOwnLoad;
    }

    @Override
    public void start() {
        isStarted = true;
    }

    @Override
    public void onTopology(Topology topology) {
        List<String> ids = CoordinatorRouting.listCoordinators(topology.getState()).stream()
                .map(Member::getId)
                .toList();
        digest = new LoadDigest(topology.getEpoch(), ids.size());
        ownIndex = ids.indexOf(context.nodeId());
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        if (envelope.hasLoads() && sender.getTokenHash() == null) {
            digest.merge(envelope.getLoads(), context.loop().nanoTime() - delayNanos);
        }
    }

    Peer decorate(Peer peer) {
        return new GossipPeer(peer, this);
    }

    @Override
    public Peer getPeer(String nodeId) {
        return decorate(context.network().getPeer(nodeId));
    }

    @Override
    public void setAddress(String nodeId, String address) {
        context.network().setAddress(nodeId, address);
    }

    private Envelope addDigest(Envelope envelope) {
        if (!envelope.getCatalog().hasPinRequest()
                && !envelope.getCatalog().hasPinReply()
                && !envelope.getClient().hasStatus()) {
            return envelope;
        }
        long nowNanos = context.loop().nanoTime();
        if (ownIndex >= 0 && isStarted) {
            digest.record(ownIndex, ownLoad.getAsDouble(), nowNanos);
        }
        return envelope.toBuilder().setLoads(digest.encode(nowNanos)).build();
    }

    private record GossipPeer(Peer peer, LoadGossip gossip) implements Peer {
        @Override
        public String getId() {
            return peer.getId();
        }

        @Override
        public @Nullable ByteString getTokenHash() {
            return peer.getTokenHash();
        }

        @Override
        public void send(Envelope envelope) {
            peer.send(gossip.addDigest(envelope));
        }

        @Override
        public boolean isWritable() {
            return peer.isWritable();
        }
    }
}
