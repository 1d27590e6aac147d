package io.shunt.storage;

import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.runtime.Network;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.StorageMessage;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Asks the coordinator loops that no witness lists as writers for their acknowledgements, because that list can be incomplete.
 * Every loop reconnects to a restarted intake node, so the query uses the accepted connection and costs no handshake. Such a
 * connection has the id of the node, and only the reply names the loop.
 */
final class UnlistedCoordinators {
    private static final Envelope PROGRESS_QUERY = Envelope.newBuilder()
            .setStorage(StorageMessage.newBuilder().setProgressQuery(true))
            .build();

    private final Network network;
    private final Set<String> silentLoopIds = new HashSet<>();
    private final Set<Peer> knownPeers = new LinkedHashSet<>();
    /** The accepted connections with an unanswered query. */
    private final Set<Peer> silentPeers = new LinkedHashSet<>();

    UnlistedCoordinators(Network network) {
        this.network = network;
    }

    /** Asks on the connections so far, and later on each new one, until all of {@code loopIds} have replied. */
    void askLoops(Collection<String> loopIds) {
        silentLoopIds.addAll(loopIds);
        knownPeers.forEach(this::askPeer);
    }

    void retainLoops(Collection<String> loopIds) {
        silentLoopIds.retainAll(loopIds);
    }

    boolean hasSilentLoop() {
        return !silentLoopIds.isEmpty();
    }

    void recordSender(Peer sender) {
        if (knownPeers.add(sender)) {
            askPeer(sender);
        }
    }

    /** Returns whether {@code sender} had an unanswered query. {@code loopId} is empty in a reply of 0.5.0. */
    boolean recordReply(Peer sender, String loopId) {
        if (!silentPeers.remove(sender)) {
            return false;
        }
        silentLoopIds.remove(loopId);
        return true;
    }

    void onDisconnect(Peer peer) {
        knownPeers.remove(peer);
        silentPeers.remove(peer);
    }

    void repeatQueries() {
        silentPeers.forEach(peer -> peer.send(PROGRESS_QUERY));
    }

    boolean isAcceptedConnection(Peer peer) {
        return !peer.equals(network.getPeer(peer.getId()));
    }

    private void askPeer(Peer peer) {
        String nodeId = LoopIds.getNodeId(peer.getId());
        if (silentLoopIds.stream().map(LoopIds::getNodeId).anyMatch(nodeId::equals) && isAcceptedConnection(peer)) {
            silentPeers.add(peer);
            peer.send(PROGRESS_QUERY);
        }
    }
}
