package io.shunt.storage;

import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.RepairReply;
import io.shunt.protocol.wire.RowDigest;
import io.shunt.storage.store.PageReader;
import io.shunt.storage.store.ScanStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs one replica's merges, one at a time, with its peers in round-robin order. */
final class PeerMerges {
    private final EventLoop loop;
    private final ScanStore store;
    private final PageReader reader;
    private final Merge.Owner owner;
    private final int groupId;
    private final Map<String, NavigableMap<Long, RowDigest>> mergedDigestsByPeerId = new HashMap<>();
    /** The next peer is first. */
    private final List<String> peerIds = new ArrayList<>();

    private final Set<String> postponedPeerIds = new HashSet<>();
    /** The peers that have sent nothing since a merge timed out. A copy would otherwise wait for a dead one in each of its windows. */
    private final Set<String> silentPeerIds = new HashSet<>();

    private @Nullable Merge merge;

    PeerMerges(EventLoop loop, ScanStore store, PageReader reader, Merge.Owner owner, int groupId) {
        this.loop = loop;
        this.store = store;
        this.reader = reader;
        this.owner = owner;
        this.groupId = groupId;
    }

    /** Each replica starts with its successor, so that the replicas use different peers. */
    void setParticipants(List<String> nodeIds, String ownId) {
        peerIds.clear();
        peerIds.addAll(nodeIds);
        rotatePast(ownId);
        peerIds.removeLast();
        mergedDigestsByPeerId.keySet().retainAll(peerIds);
    }

    private void rotatePast(String nodeId) {
        Collections.rotate(peerIds, -peerIds.indexOf(nodeId) - 1);
    }

    boolean isRunning() {
        return merge != null && !merge.hasEnded();
    }

    Optional<String> findNextPeer(Predicate<String> isEligible) {
        return peerIds.stream()
                .filter(peerId -> !postponedPeerIds.contains(peerId) && isEligible.test(peerId))
                .min(Comparator.comparing(silentPeerIds::contains));
    }

    void recordTimeout(String peerId) {
        silentPeerIds.add(peerId);
    }

    void recordMessage(String peerId) {
        silentPeerIds.remove(peerId);
    }

    void startMerge(String peerId, Merge.Scope scope) {
        rotatePast(peerId);
        merge = new Merge(
                loop,
                store,
                reader,
                owner,
                groupId,
                peerId,
                scope,
                mergedDigestsByPeerId.computeIfAbsent(peerId, _ -> new TreeMap<>()));
        merge.start();
    }

    void onReply(String peerId, RepairReply reply) {
        if (merge != null && merge.peerId.equals(peerId)) {
            merge.onReply(reply);
        }
    }

    /** Skips a peer until {@link #resumePeers}. */
    void postponePeer(String peerId) {
        postponedPeerIds.add(peerId);
    }

    void resumePeers() {
        postponedPeerIds.clear();
    }

    void cancelMerge() {
        if (merge != null) {
            merge.cancel();
        }
    }

    /** Called when the store may have lost rows of earlier merges. */
    void forgetDigests() {
        mergedDigestsByPeerId.clear();
    }

    long countMissingRows() {
        return merge == null || merge.hasEnded() ? 0 : merge.countMissingRows();
    }
}
