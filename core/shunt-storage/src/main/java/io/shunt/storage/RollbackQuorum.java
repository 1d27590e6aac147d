package io.shunt.storage;

import io.shunt.protocol.wire.ReplicaGroup;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Decides whether a replica that learns of its rollback only after it has recovered must count as lost. Its merges have restored
 * the rows, unless a whole write quorum was rolled back. See journal/coordinator-knows-lost-commit.md.
 */
final class RollbackQuorum {
    private final IncarnationHistory history;
    private final int ownIndex;
    /** The incarnation whose last commits each replica lacked when its present process started. */
    private final Map<Integer, Long> incarnationByReplicaIndex = new TreeMap<>();

    private List<Long> restoredIncarnations = List.of();
    private boolean isRecoveryVerified;
    private boolean hasUnresolvedRollback;
    /** As a bit mask. */
    private int mergedPeers;

    RollbackQuorum(IncarnationHistory history, int ownIndex) {
        this.history = history;
        this.ownIndex = ownIndex;
    }

    /** Only the first call has an effect. It precedes every message from a peer. */
    void recordRestoredIncarnations() {
        if (restoredIncarnations.isEmpty()) {
            restoredIncarnations = history.getHighestIncarnations();
        }
    }

    /** Returns 0 if this replica knows of no rollback of its disk. */
    long getOwnIncarnation() {
        return incarnationByReplicaIndex.getOrDefault(ownIndex, 0L);
    }

    /** An {@code incarnation} of 0 means that the replica knows of no rollback. */
    void recordRollback(int replicaIndex, long incarnation) {
        incarnationByReplicaIndex.put(replicaIndex, incarnation);
    }

    /** Returns what the peers must count. A rollback whose rows were restored for certain is no part of a loss. */
    long getReportedIncarnation() {
        return isRecoveryVerified && isRolledBack(ownIndex) ? 0 : getOwnIncarnation();
    }

    /** Called at the end of {@code recovery}. A peer that has kept running until then has had no rollback. */
    void recordRecovery(ReplicaGroup group, Recovery recovery) {
        long runningPeerCount = IntStream.range(0, restoredIncarnations.size())
                .filter(index -> recovery.isRegisteredWith(index)
                        && restoredIncarnations
                                .get(index)
                                .equals(history.getHighestIncarnations().get(index)))
                .count();
        isRecoveryVerified |= group.getReplicasCount() - runningPeerCount < group.getWriteQuorum();
    }

    /** Records that the recovery ended before this replica knew of its rollback. */
    void recordLateRollback() {
        hasUnresolvedRollback = !isRecoveryVerified;
    }

    void recordMerge(int peerIndex) {
        mergedPeers |= 1 << peerIndex;
    }

    /** Returns whether the rolled-back replicas and the peers that this process has not merged from are a write quorum. */
    boolean mayHaveLostRows(ReplicaGroup group) {
        return hasUnresolvedRollback
                && IntStream.range(0, restoredIncarnations.size())
                                .filter(index -> isRolledBack(index) || (mergedPeers & (1 << index)) == 0)
                                .count()
                        >= group.getWriteQuorum();
    }

    /**
     * If a write quorum was rolled back, adds an incarnation for each that its disk never had, and returns true. Every message
     * carries the history, so none of them can recover from another that has not heard of it.
     */
    boolean tryMarkRowsLost(ReplicaGroup group) {
        if (!hasUnresolvedRollback) {
            return false;
        }
        List<Integer> indexes = IntStream.range(0, restoredIncarnations.size())
                .filter(this::isRolledBack)
                .boxed()
                .toList();
        if (indexes.size() < group.getWriteQuorum()) {
            return false;
        }
        hasUnresolvedRollback = false;
        indexes.forEach(index ->
                history.addIncarnation(index, history.getHighestIncarnations().get(index) + 1));
        return true;
    }

    /** The rollback of a later incarnation is a separate fault. */
    private boolean isRolledBack(int replicaIndex) {
        Long incarnation = restoredIncarnations.get(replicaIndex);
        return incarnation != 0 && incarnation.equals(incarnationByReplicaIndex.get(replicaIndex));
    }
}
