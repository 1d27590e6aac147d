package io.shunt.testkit;

import com.google.protobuf.ByteString;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Envelope;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One end of a connection. The accepting end is also the {@link Peer} that its node's components see. */
final class Socket implements Peer {
    private final SimulatedNode owner;
    private final Peer peer;
    private final Socket remote;
    private final Runnable flush = this::flush;

    private List<Envelope> outbox = new ArrayList<>();
    private long lastArrivalNanos;
    private long minTransitNanos = Long.MAX_VALUE;
    private boolean closed;

    /** Creates the connecting end, whose messages appear to come from {@code peer}, and the accepting end. */
    Socket(SimulatedNode owner, Peer peer, SimulatedNode acceptor) {
        this.owner = owner;
        this.peer = peer;
        remote = new Socket(acceptor, this);
        owner.register(this);
        acceptor.register(remote);
    }

    private Socket(SimulatedNode owner, Socket remote) {
        this.owner = owner;
        this.remote = remote;
        peer = this;
    }

    SimulatedNode getOwner() {
        return owner;
    }

    boolean isClosed() {
        return closed;
    }

    @Override
    public String getId() {
        return remote.owner.getId();
    }

    @Override
    public @Nullable ByteString getTokenHash() {
        return remote.owner.getTokenHash();
    }

    @Override
    public boolean isWritable() {
        return true;
    }

    @Override
    public void send(Envelope envelope) {
        if (!closed) {
            if (outbox.isEmpty()) {
                owner.getLoop().requestFlush(flush);
            }
            outbox.add(envelope);
        }
    }

    private void flush() {
        SimulatedNetwork network = owner.getFabric();
        List<Envelope> packet = outbox;
        outbox = new ArrayList<>();
        consumeCpu(network.getCosts().sendPacketNanos(), packet);
        owner.countPacket(packet);
        long sentNanos = owner.getLoop().nanoTime();
        packet.removeIf(envelope -> !network.admit(remote, owner.getId(), envelope, sentNanos));
        if (!packet.isEmpty()) {
            transmit(() -> remote.receive(packet, sentNanos));
        }
    }

    /** Runs {@code onArrival} after the link's delay, and after everything that this end transmitted before. */
    private void transmit(Runnable onArrival) {
        long delayNanos = owner.getFabric().drawDelayNanos(owner, remote.owner);
        lastArrivalNanos = Math.max(lastArrivalNanos, owner.getLoop().nanoTime() + delayNanos);
        owner.getScheduler().scheduleAt(lastArrivalNanos, onArrival);
    }

    void receive(List<Envelope> packet, long sentNanos) {
        if (!closed) {
            owner.getLoop().accept(() -> dispatch(packet, sentNanos));
        } else if (!owner.isSilent()) {
            close();
        }
    }

    private void dispatch(List<Envelope> packet, long sentNanos) {
        consumeCpu(owner.getFabric().getCosts().receivePacketNanos(), packet);
        long transitNanos = owner.getLoop().nanoTime() - sentNanos;
        minTransitNanos = Math.min(minTransitNanos, transitNanos);
        for (int index = 0; index < packet.size() && !closed; index++) {
            owner.dispatch(peer, packet.get(index), transitNanos - minTransitNanos);
        }
    }

    private void consumeCpu(long packetNanos, List<Envelope> packet) {
        NetworkCosts costs = owner.getFabric().getCosts();
        long cpuNanos = packetNanos + packet.size() * costs.messageNanos();
        if (costs.byteNanos() > 0) {
            for (Envelope envelope : packet) {
                cpuNanos += (long) (envelope.getSerializedSize() * costs.byteNanos());
            }
        }
        owner.getLoop().consumeCpu(cpuNanos);
    }

    /** Closes this end, and tells the other one unless the machine is silent. */
    void close() {
        closed = true;
        if (!owner.isSilent()) {
            transmit(() -> remote.owner.getLoop().accept(remote::handleRemoteClose));
        }
    }

    private void handleRemoteClose() {
        if (!closed) {
            closed = true;
            owner.dispatchDisconnect(peer);
        }
    }
}
