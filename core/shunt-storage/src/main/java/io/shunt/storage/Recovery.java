package io.shunt.storage;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.storage.store.DurableState;
import java.util.stream.IntStream;

/**
 * Decides when one incarnation of a replica may acknowledge writes and when it may answer reads. Sets of peers are bit
 * masks of their indexes in the group.
 */
final class Recovery {
    /** How long to wait for a silent peer before relying on peers that are themselves recovering. */
    static final long GRACE_NANOS = SECONDS.toNanos(2);

    private final int peerCount;
    /** The number of peers that intersects every write quorum that included this replica. */
    private final int intersectingPeerCount;
    /** The same, but at most {@link #peerCount}. */
    private final int mergeQuorum;
    /** The number of peers that also intersects the peers with which an earlier incarnation registered. */
    private final int registrationQuorum;

    private final long startNanos;
    private final long[] watermarkSecondByPeer;
    private int registeredPeers;
    private int intactPeers;
    private int mergedPeers;
    private int mergedReadyPeers;
    private int mergedSuspectPeers;
    /**
     * Whether this is the third replica of a group with W=2, and has lost no row that it acknowledged. Every other confirmed
     * row is then on both peers, and each remembers any earlier incarnation. See journal/bugs/disk-lost-during-growth.md.
     */
    private boolean needsOnlyOnePeer;
    /** Whether the disk has had an earlier incarnation. It may then be old without knowing it, so every peer must be merged. */
    private final boolean hasRestarted;

    /** {@code isJoining} is true if the replica has the group's last index and {@link DurableState#isJoining} holds. */
    Recovery(ReplicaGroup group, long startNanos, boolean isJoining, boolean hasRestarted) {
        this.hasRestarted = hasRestarted;
        this.needsOnlyOnePeer = isJoining && group.getReplicasCount() == 3 && group.getWriteQuorum() == 2;
        this.peerCount = group.getReplicasCount() - 1;
        this.intersectingPeerCount = group.getReplicasCount() - group.getWriteQuorum() + 1;
        this.mergeQuorum = Math.min(peerCount, intersectingPeerCount);
        this.registrationQuorum = Math.min(peerCount, Math.max(mergeQuorum, peerCount / 2 + 1));
        this.startNanos = startNanos;
        this.watermarkSecondByPeer = new long[group.getReplicasCount()];
    }

    /** Applies the rules of any other replica from now on. */
    void requireMergeQuorum() {
        needsOnlyOnePeer = false;
    }

    /** Returns whether the replica may choose its first incarnation. It acknowledges nothing until {@link #isRegistered}. */
    boolean canStartIncarnation() {
        return needsOnlyOnePeer ? knowsEarlierIncarnations() : isRegistered();
    }

    void recordRegistration(int peerIndex, boolean isSuspect) {
        int peer = 1 << peerIndex;
        registeredPeers |= peer;
        intactPeers = isSuspect ? intactPeers & ~peer : intactPeers | peer;
    }

    /** Returns whether the peers that last reported no damage would hold every row that this replica could lose. */
    boolean hasEnoughIntactPeers() {
        return Integer.bitCount(intactPeers) >= intersectingPeerCount;
    }

    void recordMerge(Merge merge) {
        int peer = 1 << merge.peerIndex;
        mergedPeers |= peer;
        watermarkSecondByPeer[merge.peerIndex] = merge.getPeerWatermarkSecond();
        mergedReadyPeers |= merge.wasPeerReady() ? peer : 0;
        mergedSuspectPeers = merge.wasPeerSuspect() ? mergedSuspectPeers | peer : mergedSuspectPeers & ~peer;
    }

    boolean isRegisteredWith(int peerIndex) {
        return (registeredPeers & (1 << peerIndex)) != 0;
    }

    /** A replica that lost rows merges from a suspect peer again, until that peer has recovered. */
    boolean needsMerge(int peerIndex, boolean lostRows) {
        return isRegisteredWith(peerIndex) && (getTrustedPeers(lostRows) & (1 << peerIndex)) == 0;
    }

    /** Returns whether one of the peers that have answered would remember any incarnation that acknowledged a write. */
    boolean knowsEarlierIncarnations() {
        return Integer.bitCount(registeredPeers) > peerCount - registrationQuorum || peerCount == 0;
    }

    /** Returns whether the bad disks, with this replica's, are enough to have been a write quorum. */
    boolean isWriteQuorumSuspect() {
        return peerCount - Integer.bitCount(mergedSuspectPeers) < intersectingPeerCount;
    }

    long getElapsedNanos(long nowNanos) {
        return nowNanos - startNanos;
    }

    boolean isRegistered() {
        return Integer.bitCount(registeredPeers) >= registrationQuorum;
    }

    /**
     * Returns whether the replica holds every confirmed row that it ever acknowledged. With at most one bad disk, any
     * {@code mergeQuorum} peers suffice: either this disk is intact, or theirs are. The preference for recovered peers
     * extends that to two bad disks in most cases. Disks that are known to be bad never vouch for each other.
     *
     * @param lostRows whether this replica's disk is known to be bad
     */
    boolean isComplete(boolean lostRows, long nowNanos) {
        return (needsOnlyOnePeer ? !hasRestarted || Integer.bitCount(mergedPeers) == peerCount : isRegistered())
                && Integer.bitCount(getTrustedPeers(lostRows)) >= getRequiredPeerCount(lostRows)
                && (Integer.bitCount(mergedPeers) == peerCount
                        || Integer.bitCount(mergedReadyPeers) >= mergeQuorum
                        || getElapsedNanos(nowNanos) >= GRACE_NANOS);
    }

    /** Returns the lowest watermark above which enough of the merged peers had all their rows for {@link #isComplete}. */
    long getSupportedWatermarkSecond(boolean lostRows) {
        return IntStream.range(0, watermarkSecondByPeer.length)
                .filter(peerIndex -> (getTrustedPeers(lostRows) & (1 << peerIndex)) != 0)
                .mapToLong(peerIndex -> watermarkSecondByPeer[peerIndex])
                .sorted()
                .limit(getRequiredPeerCount(lostRows))
                .max()
                .orElse(0);
    }

    boolean hasUnmergedPeer() {
        return (registeredPeers & ~mergedPeers) != 0;
    }

    private int getRequiredPeerCount(boolean lostRows) {
        if (needsOnlyOnePeer) {
            return 1;
        }
        return lostRows ? intersectingPeerCount : mergeQuorum;
    }

    private int getTrustedPeers(boolean lostRows) {
        return lostRows || needsOnlyOnePeer ? mergedPeers & ~mergedSuspectPeers : mergedPeers;
    }

    String describeProgress() {
        return "%d of %d peers have answered and %d are merged, of at least %d"
                .formatted(Integer.bitCount(registeredPeers), peerCount, Integer.bitCount(mergedPeers), mergeQuorum);
    }
}
