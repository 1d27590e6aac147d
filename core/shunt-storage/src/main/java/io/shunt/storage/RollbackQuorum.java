package io.shunt.storage;

import io.shunt.protocol.wire.GroupChange;
import io.shunt.protocol.wire.GroupProgress;
import io.shunt.protocol.wire.GroupState;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.ReplicaStatus;
import io.shunt.protocol.wire.RollbackState;
import io.shunt.protocol.wire.UnverifiedStart;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a replica that learns of its rollback only after it has recovered must count as lost. Its merges have restored
 * the rows, unless a whole write quorum was rolled back. The evidence is part of the durable state, so a restart does not
 * change the decision. See journal/bugs/coordinator-knows-lost-commit.md.
 */
public final class RollbackQuorum {
    /** The number of earlier incarnations in an {@link IncarnationHistory}. */
    private static final int MAX_START_COUNT = 7;

    private static final long UNKNOWN_POSITION = -1;

    /** An {@link UnverifiedStart}, by node id. It omits the replicas that had no incarnation then. */
    private static final class Start {
        final Map<String, Integer> counterByNodeId = new TreeMap<>();
        final Set<String> mergedPeerIds = new HashSet<>();
        final Map<String, Long> logPositionByPeerId = new HashMap<>();
        /** The peers whose {@link #logPositionByPeerId} is behind what they acknowledged to a coordinator. */
        final Set<String> rolledBackPeerIds = new HashSet<>();

        long logPosition = UNKNOWN_POSITION;
        boolean hasInvalidatedMerges;

        void addReplica(String nodeId, int counter, boolean isMerged) {
            if (counter != 0) {
                counterByNodeId.put(nodeId, counter);
            }
            if (isMerged) {
                mergedPeerIds.add(nodeId);
            }
        }

        boolean hasIncarnation(String nodeId, long incarnation) {
            return incarnation != 0 && counterByNodeId.getOrDefault(nodeId, -1) == getCounter(incarnation);
        }

        long getPeerLogPosition(String peerId) {
            return logPositionByPeerId.getOrDefault(peerId, UNKNOWN_POSITION);
        }

        Stream<String> streamNodeIds() {
            return counterByNodeId.keySet().stream();
        }
    }

    private final IncarnationHistory history;
    private final Runnable onChange;
    private final List<Start> starts = new ArrayList<>();
    /** The incarnation whose last commits each peer reports as lost. */
    private final Map<String, Long> incarnationByPeerId = new HashMap<>();
    /** The peers whose merged rows a full disk has kept in memory. */
    private final Set<String> peerIdsMergedInMemory = new HashSet<>();
    /** Empty until {@link #initialize}. */
    private String ownId = "";

    private int writeQuorum;
    private long lastRestoredIncarnation;
    private long ownIncarnation;
    private boolean hasUnresolvedRollback;

    /** Calls {@code onChange} when the result of {@link #createState} must be saved. */
    public RollbackQuorum(IncarnationHistory history, Runnable onChange) {
        this.history = history;
        this.onChange = onChange;
    }

    /** Restores the later copy of the state, as far as the incarnations show their order. */
    public void merge(GroupState copy) {
        long lastIncarnation = copy.getOwnIncarnationsCount() == 0
                ? 0
                : copy.getOwnIncarnationsList().getLast();
        RollbackState state = copy.getRollback();
        if (lastIncarnation > lastRestoredIncarnation || state.getRolledBackIncarnation() > ownIncarnation) {
            lastRestoredIncarnation = lastIncarnation;
            ownIncarnation = state.getRolledBackIncarnation();
            hasUnresolvedRollback = state.getIsUnresolved();
            starts.clear();
            state.getStartsList().forEach(start -> starts.add(decodeStart(start, copy)));
            starts.removeIf(start -> start.counterByNodeId.isEmpty());
        }
    }

    private static Start decodeStart(UnverifiedStart stored, GroupState state) {
        var start = new Start();
        start.logPosition = stored.getLogPosition();
        start.hasInvalidatedMerges = stored.getHasInvalidatedMerges();
        for (int index = 0; index < stored.getIncarnationCountersCount(); index++) {
            start.addReplica(
                    IncarnationHistory.getNodeId(state, index),
                    stored.getIncarnationCounters(index),
                    index < Integer.SIZE && (stored.getMergedPeers() & (1 << index)) != 0);
        }
        for (int index = 0; index < stored.getPeerLogPositionsCount(); index++) {
            start.logPositionByPeerId.put(
                    IncarnationHistory.getNodeId(state, index), stored.getPeerLogPositions(index));
        }
        return start;
    }

    public RollbackState createState() {
        return RollbackState.newBuilder()
                .setRolledBackIncarnation(ownIncarnation)
                .setIsUnresolved(hasUnresolvedRollback)
                .addAllStarts(Collections.nCopies(MAX_START_COUNT - starts.size(), encodeStart(new Start())))
                .addAllStarts(starts.stream().map(this::encodeStart).toList())
                .build();
    }

    private UnverifiedStart encodeStart(Start start) {
        UnverifiedStart.Builder stored = UnverifiedStart.newBuilder()
                .setLogPosition(start.logPosition)
                .setHasInvalidatedMerges(start.hasInvalidatedMerges);
        long mergedPeers = 0;
        for (String nodeId : history.getNodeIds()) {
            mergedPeers |= start.mergedPeerIds.contains(nodeId) ? 1L << stored.getIncarnationCountersCount() : 0;
            stored.addIncarnationCounters(start.counterByNodeId.getOrDefault(nodeId, 0))
                    .addPeerLogPositions(start.getPeerLogPosition(nodeId));
        }
        return stored.setMergedPeers((int) mergedPeers).build();
    }

    /** Follows each {@link IncarnationHistory#initialize}. Only the first call of a process adds a start. */
    void initialize(ReplicaGroup group, String nodeId) {
        GroupChange change = group.getChange();
        writeQuorum = group.hasChange()
                ? Math.clamp(
                        change.getSourcesCount() - change.getSourceQuorum() + 1L,
                        Math.min(2, group.getWriteQuorum()),
                        group.getWriteQuorum())
                : group.getWriteQuorum();
        starts.forEach(start -> retainParticipants(start, group));
        if (history.getHighestIncarnation(nodeId) == 0) {
            // The disk is empty, or its history was of another definition of the group.
            starts.clear();
            incarnationByPeerId.clear();
            ownIncarnation = 0;
            hasUnresolvedRollback = false;
        } else if (ownId.isEmpty()) {
            if (starts.size() == MAX_START_COUNT) {
                // The first start follows the last incarnation that a silent coordinator can know.
                starts.remove(starts.get(1).hasIncarnation(nodeId, ownIncarnation) ? 2 : 1);
            }
            var start = new Start();
            history.getNodeIds()
                    .forEach(id ->
                            start.addReplica(id, getCounter(history.getHighestIncarnation(id)), /* isMerged= */ false));
            starts.add(start);
        }
        ownId = nodeId;
    }

    private void retainParticipants(Start start, ReplicaGroup group) {
        Map.copyOf(start.counterByNodeId)
                .forEach((id, counter) -> start.addReplica(
                        IncarnationHistory.resolvePlaceholder(id, group), counter, start.mergedPeerIds.contains(id)));
        start.counterByNodeId.keySet().retainAll(history.getNodeIds());
    }

    /** Also applies to earlier starts that ended before their check, which share {@code logPosition}. */
    void recordStartPosition(long logPosition) {
        for (Start start : starts) {
            if (start.logPosition == UNKNOWN_POSITION) {
                start.logPosition = logPosition;
                onChange.run();
            }
        }
    }

    /** Called when the rows from before the last start have expired, or the operator has accepted their loss. */
    void clearStarts() {
        if (!starts.isEmpty()) {
            starts.clear();
            onChange.run();
        }
    }

    /** Called when every coordinator and witness has answered, so that no further rollback can be revealed. */
    void removeVerifiedStarts() {
        if (starts.removeIf(start -> !start.hasIncarnation(ownId, ownIncarnation))) {
            onChange.run();
        }
    }

    /** Returns whether an unverified start followed {@code incarnation}, and found a log that ended before {@code logPosition}. */
    boolean wasCommitMissing(long incarnation, long logPosition) {
        Start start = findStartAfter(incarnation);
        return start != null && start.logPosition != UNKNOWN_POSITION && start.logPosition < logPosition;
    }

    /** Returns 0 if this replica knows of no rollback of its disk. */
    long getOwnIncarnation() {
        return ownIncarnation;
    }

    /** {@code isLate} is true if a recovery may have ended before this replica knew of the rollback. */
    void recordOwnRollback(long incarnation, boolean isLate) {
        hasUnresolvedRollback = isLate || (hasUnresolvedRollback && incarnation == ownIncarnation);
        ownIncarnation = incarnation;
        onChange.run();
    }

    void recordPeerStatus(String peerId, ReplicaStatus status) {
        incarnationByPeerId.put(peerId, status.getRolledBackIncarnation());
        for (Start start : starts) {
            long logPosition = status.getStartPositionByCounterOrDefault(
                    start.counterByNodeId.getOrDefault(peerId, 0), UNKNOWN_POSITION);
            if (logPosition != start.getPeerLogPosition(peerId)) {
                start.logPositionByPeerId.put(peerId, logPosition);
                start.rolledBackPeerIds.remove(peerId);
                onChange.run();
            }
            if (isRolledBack(start, peerId) && start.mergedPeerIds.remove(peerId)) {
                onChange.run();
            }
        }
    }

    /** Compares a coordinator's record of a peer with that peer's log at its next start, in case the peer has stopped since. */
    void recordPeerCommit(String peerId, GroupProgress commit) {
        for (Start start : starts) {
            long logPosition = start.getPeerLogPosition(peerId);
            if (start.hasIncarnation(peerId, commit.getIncarnation())
                    && logPosition != UNKNOWN_POSITION
                    && logPosition < commit.getLogPosition()) {
                start.rolledBackPeerIds.add(peerId);
            }
        }
    }

    /** A rollback whose rows were restored for certain has no start any more, and is no part of a loss. */
    void addToStatus(ReplicaStatus.Builder status) {
        status.setRolledBackIncarnation(findStartAfter(ownIncarnation) == null ? 0 : ownIncarnation);
        for (Start start : starts.reversed()) {
            Integer counter = start.counterByNodeId.get(ownId);
            if (counter != null && start.logPosition != UNKNOWN_POSITION) {
                status.putStartPositionByCounter(counter, start.logPosition);
            }
        }
    }

    /** Called at the end of {@code recovery}. A peer that has kept running since a start has had no rollback. */
    void recordRecovery(Recovery recovery) {
        if (starts.removeIf(start -> start.streamNodeIds()
                        .filter(id -> !recovery.isRegisteredWith(id) || hasRestartedSince(start, id))
                        .count()
                < getWriteQuorum(start))) {
            onChange.run();
        }
    }

    void recordMerge(String peerId, boolean isDurable) {
        if (!isDurable) {
            peerIdsMergedInMemory.add(peerId);
            return;
        }
        for (Start start : starts) {
            if (!isRolledBack(start, peerId) && start.mergedPeerIds.add(peerId)) {
                onChange.run();
            }
        }
    }

    /**
     * Once two replicas report the same rollback, the peers that have restarted must be merged again: one that stopped before the
     * coordinator's reply cannot report its own. A single rollback requires no such merge, so that one old disk refuses no read.
     */
    void invalidateEarlierMerges() {
        Start start = findUnresolvedStart();
        if (start == null
                || start.hasInvalidatedMerges
                || start.streamNodeIds().noneMatch(id -> !id.equals(ownId) && isRolledBack(start, id))) {
            return;
        }
        start.mergedPeerIds.removeIf(id -> hasRestartedSince(start, id));
        peerIdsMergedInMemory.removeIf(id -> hasRestartedSince(start, id));
        start.hasInvalidatedMerges = true;
        onChange.run();
    }

    /** Returns whether the rolled-back replicas and the peers that were not merged since the rollback are a write quorum. */
    boolean mayHaveLostRows() {
        Start start = findUnresolvedStart();
        return start != null
                && start.streamNodeIds()
                                .filter(id -> isRolledBack(start, id)
                                        || !(start.mergedPeerIds.contains(id) || peerIdsMergedInMemory.contains(id)))
                                .count()
                        >= getWriteQuorum(start);
    }

    /**
     * If a write quorum was rolled back, adds an incarnation for each that its disk never had. Every message carries the history,
     * so none of them can recover from another that has not heard of it.
     */
    void markLostQuorum() {
        Start start = findUnresolvedStart();
        if (start == null) {
            return;
        }
        List<String> nodeIds =
                start.streamNodeIds().filter(id -> isRolledBack(start, id)).toList();
        if (nodeIds.size() >= getWriteQuorum(start)) {
            hasUnresolvedRollback = false;
            nodeIds.forEach(id -> history.addIncarnation(id, history.getHighestIncarnation(id) + 1));
            onChange.run();
        }
    }

    /** The group may have grown since {@code start}. */
    private int getWriteQuorum(Start start) {
        return Math.min(writeQuorum, start.counterByNodeId.size());
    }

    private boolean hasRestartedSince(Start start, String nodeId) {
        return !start.hasIncarnation(nodeId, history.getHighestIncarnation(nodeId));
    }

    private @Nullable Start findUnresolvedStart() {
        return hasUnresolvedRollback ? findStartAfter(ownIncarnation) : null;
    }

    private @Nullable Start findStartAfter(long incarnation) {
        return starts.stream()
                .filter(start -> start.hasIncarnation(ownId, incarnation))
                .findFirst()
                .orElse(null);
    }

    /** The rollback of another incarnation is a separate fault. */
    private boolean isRolledBack(Start start, String nodeId) {
        return start.rolledBackPeerIds.contains(nodeId)
                || start.hasIncarnation(
                        nodeId, nodeId.equals(ownId) ? ownIncarnation : incarnationByPeerId.getOrDefault(nodeId, 0L));
    }

    private static int getCounter(long incarnation) {
        return (int) (incarnation >>> IncarnationTracker.NONCE_BITS);
    }
}
