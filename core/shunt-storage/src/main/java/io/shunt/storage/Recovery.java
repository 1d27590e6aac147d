package io.shunt.storage;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.storage.retention.Watermark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides when one incarnation of a replica may acknowledge writes in one epoch, and when it may answer reads. During a
 * change, a source that is also a member recovers twice: from the members, and from the sources.
 */
final class Recovery {
    /** How long to wait for a silent peer before relying on peers that are themselves recovering. */
    static final long GRACE_NANOS = SECONDS.toNanos(2);

    /** Any {@code intersectingCount} of the peers intersect every write quorum that included this replica. */
    private record PeerSet(List<String> peerIds, int intersectingCount) {
        int getMergeQuorum() {
            return Math.min(peerIds.size(), intersectingCount);
        }

        /** Returns the number of peers that also intersects the peers with which an earlier incarnation registered. */
        int getRegistrationQuorum() {
            return Math.min(peerIds.size(), Math.max(intersectingCount, peerIds.size() / 2 + 1));
        }

        int getRequiredCount(boolean lostRows) {
            return lostRows ? intersectingCount : getMergeQuorum();
        }

        int countPeers(Predicate<String> filter) {
            int count = 0;
            for (String peerId : peerIds) {
                count += filter.test(peerId) ? 1 : 0;
            }
            return count;
        }
    }

    /** The members first, unless this replica is leaving. */
    private final List<PeerSet> peerSets = new ArrayList<>();

    private final boolean isFirstInEpoch;
    private final long startNanos;
    private final Set<String> registeredPeerIds = new HashSet<>();
    private final Set<String> intactPeerIds = new HashSet<>();
    private final Set<String> mergedReadyPeerIds = new HashSet<>();
    private final Set<String> mergedSuspectPeerIds = new HashSet<>();
    private final Map<String, Watermark> watermarkByMergedPeerId = new HashMap<>();
    private boolean hasRegistered;

    /** Whether the incarnation is durable, and was sent to the peers. */
    boolean isAnnounced;

    /** {@code isFirstInEpoch} is true if no earlier incarnation can have acknowledged a write in the epoch of {@code group}. */
    Recovery(ReplicaGroup group, String ownId, boolean isFirstInEpoch, long startNanos) {
        this.isFirstInEpoch = isFirstInEpoch;
        this.startNanos = startNanos;
        addPeerSet(group.getReplicasList(), ownId, group.getReplicasCount() - group.getWriteQuorum() + 1);
        addPeerSet(group.getChange().getSourcesList(), ownId, group.getChange().getSourceQuorum());
    }

    private void addPeerSet(List<String> nodeIds, String ownId, int intersectingCount) {
        if (nodeIds.contains(ownId)) {
            peerSets.add(
                    new PeerSet(nodeIds.stream().filter(id -> !id.equals(ownId)).toList(), intersectingCount));
        }
    }

    void recordRegistration(String peerId, boolean isSuspect) {
        registeredPeerIds.add(peerId);
        setMembership(intactPeerIds, peerId, !isSuspect);
    }

    /** Returns whether the peers that last reported no damage would hold every row that this replica could lose. */
    boolean hasEnoughIntactPeers() {
        return peerSets.stream()
                .allMatch(peers -> peers.countPeers(intactPeerIds::contains) >= peers.intersectingCount());
    }

    void recordMerge(Merge merge, boolean isPeerSuspect) {
        watermarkByMergedPeerId.put(merge.peerId, merge.getPeerWatermark());
        if (merge.wasPeerReady()) {
            mergedReadyPeerIds.add(merge.peerId);
        }
        setMembership(mergedSuspectPeerIds, merge.peerId, isPeerSuspect);
    }

    private static void setMembership(Set<String> peerIds, String peerId, boolean isIncluded) {
        if (isIncluded) {
            peerIds.add(peerId);
        } else {
            peerIds.remove(peerId);
        }
    }

    boolean isRegisteredWith(String peerId) {
        return registeredPeerIds.contains(peerId);
    }

    /** A replica that lost rows merges from a suspect peer again, until that peer has recovered. */
    boolean needsMerge(String peerId, boolean lostRows) {
        return isRegisteredWith(peerId) && !isTrusted(peerId, lostRows);
    }

    /** Returns whether one of the peers that have answered would remember any incarnation that acknowledged a write. */
    boolean knowsEarlierIncarnations() {
        PeerSet peers = peerSets.getFirst();
        return peers.peerIds().isEmpty()
                || peers.countPeers(this::isRegisteredWith) > peers.peerIds().size() - peers.getRegistrationQuorum();
    }

    /** Returns whether the bad disks, with this replica's, are enough to have been a write quorum. */
    boolean isWriteQuorumSuspect() {
        return peerSets.stream()
                .anyMatch(peers ->
                        peers.countPeers(id -> !mergedSuspectPeerIds.contains(id)) < peers.intersectingCount());
    }

    /** The first incarnation in an epoch invalidates no acknowledgement, so it needs only a peer that every later one asks. */
    boolean isRegistered() {
        // Each write asks, and no registration is ever removed.
        hasRegistered =
                hasRegistered || (isFirstInEpoch ? knowsEarlierIncarnations() : isRegisteredIn(peerSets.getFirst()));
        return hasRegistered;
    }

    private boolean isRegisteredIn(PeerSet peers) {
        return peers.countPeers(this::isRegisteredWith) >= peers.getRegistrationQuorum();
    }

    /**
     * Returns whether the replica holds every confirmed row that it ever acknowledged. With at most one bad disk, any
     * merge quorum of peers suffices: either this disk is intact, or theirs are. The preference for recovered peers
     * extends that to two bad disks in most cases. Disks that are known to be bad never vouch for each other.
     *
     * @param lostRows whether this replica's disk is known to be bad
     */
    boolean isComplete(boolean lostRows, long nowNanos) {
        return peerSets.stream()
                .allMatch(peers -> isRegisteredIn(peers)
                        && peers.countPeers(id -> isTrusted(id, lostRows)) >= peers.getRequiredCount(lostRows)
                        && (peers.countPeers(this::isMerged) == peers.peerIds().size()
                                || peers.countPeers(mergedReadyPeerIds::contains) >= peers.getMergeQuorum()
                                || nowNanos - startNanos >= GRACE_NANOS));
    }

    /** Returns the lowest watermark outside which enough of the merged peers had all their rows for {@link #isComplete}. */
    Watermark getSupportedWatermark(boolean lostRows) {
        return peerSets.stream()
                .map(peers -> Watermark.combine(
                        peers.peerIds().stream()
                                .filter(id -> isTrusted(id, lostRows))
                                .map(watermarkByMergedPeerId::get)
                                .toList(),
                        peers.getRequiredCount(lostRows)))
                .reduce(Watermark.ZERO, Watermark::unite);
    }

    boolean hasUnmergedPeer() {
        return !registeredPeerIds.stream().allMatch(this::isMerged);
    }

    private boolean isMerged(String peerId) {
        return watermarkByMergedPeerId.containsKey(peerId);
    }

    private boolean isTrusted(String peerId, boolean lostRows) {
        return isMerged(peerId) && !(lostRows && mergedSuspectPeerIds.contains(peerId));
    }

    String describeProgress() {
        PeerSet peers = peerSets.getLast();
        return "%d of %d peers have answered and %d are merged, of at least %d"
                .formatted(
                        peers.countPeers(this::isRegisteredWith),
                        peers.peerIds().size(),
                        peers.countPeers(this::isMerged),
                        peers.getMergeQuorum());
    }
}
