package io.shunt.storage;

import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.GroupProgress;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.ReplicaStatus;
import io.shunt.storage.store.DurableState;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Numbers one replica's incarnations, and starts another when a peer, a witness or a coordinator reveals a loss of rows. */
final class IncarnationTracker {
    /** The low bits of an incarnation are random, so that two starts on one old disk differ. */
    static final int NONCE_BITS = 36;

    private static final Logger LOG = LoggerFactory.getLogger(IncarnationTracker.class);

    interface Listener {
        void onIncarnationStarted(boolean lostRows);

        /** Sends the replica's status to every peer, which replies with its own. */
        void exchangeStatus();
    }

    final IncarnationHistory history;
    final RollbackQuorum rollbacks;

    private final String ownId;
    private final RandomGenerator random;
    private final DurableState state;
    private final int groupId;
    private final Listener listener;
    private long incarnation;
    /** Whether the membership began during this process, so that no quorum relies on a commit of an earlier one. */
    private boolean hasJoinedSinceStart;

    IncarnationTracker(NodeContext context, DurableState state, int groupId, Listener listener) {
        this.ownId = context.nodeId();
        this.random = context.loop().random();
        this.state = state;
        this.groupId = groupId;
        this.listener = listener;
        this.history = state.getHistory(groupId);
        this.rollbacks = state.getRollbacks(groupId);
    }

    /** Returns 0 until {@link #startIncarnation()}. */
    long getIncarnation() {
        return incarnation;
    }

    boolean isEchoedBy(ReplicaStatus status) {
        return IncarnationHistory.findHighestIncarnation(status, ownId) == incarnation;
    }

    /** Stores the epoch of {@code group}, and forgets each peer that may have left the group since the stored one. */
    void adoptGroup(ReplicaGroup group) {
        history.initialize(group, ownId);
        long storedEpoch = state.getEpoch(groupId);
        if (storedEpoch != group.getEpoch()) {
            boolean wasInPreviousEpoch = group.getChange().getSourcesList().contains(ownId)
                    && group.getChange().getPreviousEpoch() == storedEpoch;
            GroupChanges.listParticipants(group).stream()
                    .filter(id -> !id.equals(ownId) && (!wasInPreviousEpoch || GroupChanges.isJoining(group, id)))
                    .forEach(history::forgetPeer);
        }
        rollbacks.initialize(group, ownId);
        state.setEpoch(groupId, group.getEpoch());
    }

    void startIncarnation() {
        startIncarnation(history.hasForgottenIncarnation(ownId));
    }

    /** Starts an incarnation of a joining member, for which no incarnation of an earlier membership is evidence of a loss. */
    void startMembership() {
        hasJoinedSinceStart = true;
        addIncarnation(/* resetsHistory= */ true);
        listener.onIncarnationStarted(/* lostRows= */ false);
    }

    private void startIncarnation(boolean lostRows) {
        if (lostRows) {
            state.setLostRows(groupId, true);
        }
        addIncarnation(/* resetsHistory= */ lostRows);
        listener.onIncarnationStarted(lostRows);
    }

    private void addIncarnation(boolean resetsHistory) {
        long counter = (history.getHighestIncarnation(ownId) >>> NONCE_BITS) + 1;
        incarnation = (counter << NONCE_BITS) | random.nextLong(1L << NONCE_BITS);
        history.addOwnIncarnation(ownId, incarnation, resetsHistory);
        state.markDirty();
    }

    void addToStatus(ReplicaStatus.Builder status) {
        history.addToStatus(status);
        rollbacks.addToStatus(status);
    }

    void learnStatus(String peerId, ReplicaStatus status) {
        if (history.mergeStatus(status)) {
            state.markDirty();
        }
        rollbacks.recordPeerStatus(peerId, status);
        checkForLostRows();
    }

    /**
     * Compares the disk with what an earlier process of this node reported.
     *
     * @param lacksCommits whether that process had a longer log than this one found
     */
    void learnWitnessedIncarnation(long witnessedIncarnation, boolean lacksCommits) {
        history.addIncarnation(ownId, witnessedIncarnation);
        if (hasJoinedSinceStart) {
            // A witness ignores the reports of a lower incarnation than the one that it has.
            if (history.hasForgottenIncarnation(ownId)) {
                startMembership();
            }
            return;
        }
        boolean isRolledBack = lacksCommits && history.isRestoredIncarnation(witnessedIncarnation);
        if (isRolledBack || history.hasForgottenIncarnation(ownId)) {
            LOG.warn("This disk is older than what the node last reported for group {}", groupId);
            startIncarnation(/* lostRows= */ true);
        }
        if (isRolledBack) {
            rollbacks.recordOwnRollback(witnessedIncarnation, /* isLate= */ false);
        }
    }

    /** Detects a rollback from which an earlier process may have recovered without knowing of it. */
    void checkEarlierCommit(long commitIncarnation, long logPosition) {
        if (rollbacks.wasCommitMissing(commitIncarnation, logPosition)) {
            learnMissingCommit(commitIncarnation, /* isLate= */ true);
        }
    }

    /**
     * Handles a coordinator's record of a commit of {@code commitIncarnation} that the next start did not find.
     *
     * @param isLate whether the replica has recovered since
     */
    void learnMissingCommit(long commitIncarnation, boolean isLate) {
        if (rollbacks.getOwnIncarnation() >= commitIncarnation
                || !(history.isRestoredIncarnation(commitIncarnation)
                        || (isLate && history.precedesOwnHistory(commitIncarnation)))) {
            return;
        }
        LOG.warn("This disk was older than what the node last acknowledged for group {}", groupId);
        rollbacks.recordOwnRollback(commitIncarnation, isLate);
        if (!isLate) {
            startIncarnation(/* lostRows= */ true);
        }
        checkForLostRows();
        listener.exchangeStatus();
    }

    void checkPeerCommit(String peerId, GroupProgress commit) {
        rollbacks.recordPeerCommit(peerId, commit);
        checkForLostRows();
    }

    private void checkForLostRows() {
        rollbacks.markLostQuorum();
        rollbacks.invalidateEarlierMerges();
        if (history.hasForgottenIncarnation(ownId)) {
            startIncarnation();
        }
    }
}
