package io.shunt.storage;

import io.shunt.protocol.wire.GroupState;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.RollbackState;
import io.shunt.protocol.wire.UnverifiedStart;
import io.shunt.storage.store.DurableState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a replica that learns of its rollback only after it has recovered must count as lost. Its merges have restored
 * the rows, unless a whole write quorum was rolled back. The evidence is part of the {@link DurableState}, so a restart does not
 * change the decision. See journal/bugs/coordinator-knows-lost-commit.md.
 */
public final class RollbackQuorum {
    /** The number of earlier incarnations in an {@link IncarnationHistory}. */
    private static final int MAX_START_COUNT = 7;

    private static final long UNKNOWN_POSITION = -1;

    private final IncarnationHistory history;
    private final Runnable onChange;
    private final List<UnverifiedStart.Builder> starts = new ArrayList<>();
    /** The incarnation whose last commits each peer reports as lost. */
    private final Map<Integer, Long> incarnationByPeerIndex = new TreeMap<>();

    /** -1 until {@link #recordStart}. */
    private int ownIndex = -1;

    private long lastRestoredIncarnation;
    private long ownIncarnation;
    private boolean hasUnresolvedRollback;
    /** A bit mask of the peers whose merged rows a full disk has kept in memory. */
    private int peersMergedInMemory;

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
            state.getStartsList().stream()
                    .filter(start -> start.getIncarnationCountersList().stream().anyMatch(counter -> counter != 0))
                    .forEach(start -> starts.add(start.toBuilder()));
        }
    }

    public RollbackState createState() {
        UnverifiedStart padding = createStart(
                        Collections.nCopies(history.getHighestIncarnations().size(), 0L))
                .build();
        RollbackState.Builder state = RollbackState.newBuilder()
                .setRolledBackIncarnation(ownIncarnation)
                .setIsUnresolved(hasUnresolvedRollback)
                .addAllStarts(Collections.nCopies(MAX_START_COUNT - starts.size(), padding));
        starts.forEach(state::addStarts);
        return state.build();
    }

    /** Precedes every message from a peer. Only the first call of a process adds a start. */
    void recordStart(int newOwnIndex) {
        List<Long> incarnations = history.getHighestIncarnations();
        if (incarnations.get(newOwnIndex) == 0) {
            // The disk is empty, or its history was of another definition of the group.
            starts.clear();
            incarnationByPeerIndex.clear();
            ownIncarnation = 0;
            hasUnresolvedRollback = false;
        } else if (ownIndex < 0) {
            if (starts.size() == MAX_START_COUNT) {
                starts.remove(hasIncarnation(starts.getFirst(), newOwnIndex, ownIncarnation) ? 1 : 0);
            }
            starts.add(createStart(incarnations));
        }
        ownIndex = newOwnIndex;
    }

    /** Also applies to earlier starts that ended before their check, which share {@code logPosition}. */
    void recordStartPosition(long logPosition) {
        for (UnverifiedStart.Builder start : starts) {
            if (start.getLogPosition() == UNKNOWN_POSITION) {
                start.setLogPosition(logPosition);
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

    /** Returns whether an unverified start followed {@code incarnation}, and found a log that ended before {@code logPosition}. */
    boolean wasCommitMissing(long incarnation, long logPosition) {
        UnverifiedStart.Builder start = findStartAfter(incarnation);
        return start != null && start.getLogPosition() != UNKNOWN_POSITION && start.getLogPosition() < logPosition;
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

    /** An {@code incarnation} of 0 means that the peer knows of no rollback. */
    void recordPeerRollback(int peerIndex, long incarnation) {
        incarnationByPeerIndex.put(peerIndex, incarnation);
        for (UnverifiedStart.Builder start : starts) {
            if (isRolledBack(start, peerIndex)) {
                setMergedPeers(start, start.getMergedPeers() & ~(1 << peerIndex));
            }
        }
    }

    /** Returns what the peers must count. A rollback whose rows were restored for certain is no part of a loss. */
    long getReportedIncarnation() {
        return findStartAfter(ownIncarnation) == null ? 0 : ownIncarnation;
    }

    /** Called at the end of {@code recovery}. A peer that has kept running since a start has had no rollback. */
    void recordRecovery(ReplicaGroup group, Recovery recovery) {
        if (starts.removeIf(
                start -> group.getReplicasCount() - countRunningPeers(start, recovery) < group.getWriteQuorum())) {
            onChange.run();
        }
    }

    void recordMerge(int peerIndex, boolean isDurable) {
        if (!isDurable) {
            peersMergedInMemory |= 1 << peerIndex;
            return;
        }
        for (UnverifiedStart.Builder start : starts) {
            if (!isRolledBack(start, peerIndex)) {
                setMergedPeers(start, start.getMergedPeers() | (1 << peerIndex));
            }
        }
    }

    /**
     * Once two replicas report the same rollback, the peers that have restarted must be merged again: one that stopped before the
     * coordinator's reply cannot report its own. A single rollback requires no such merge, so that one old disk refuses no read.
     */
    void invalidateEarlierMerges() {
        UnverifiedStart.Builder start = findUnresolvedStart();
        if (start == null
                || start.getHasInvalidatedMerges()
                || streamReplicaIndexes(start).noneMatch(index -> index != ownIndex && isRolledBack(start, index))) {
            return;
        }
        int peersWithoutRestart = streamReplicaIndexes(start)
                .filter(index -> hasIncarnation(
                        start, index, history.getHighestIncarnations().get(index)))
                .map(index -> 1 << index)
                .sum();
        start.setMergedPeers(start.getMergedPeers() & peersWithoutRestart).setHasInvalidatedMerges(true);
        peersMergedInMemory &= peersWithoutRestart;
        onChange.run();
    }

    /** Returns whether the rolled-back replicas and the peers that were not merged since the rollback are a write quorum. */
    boolean mayHaveLostRows(ReplicaGroup group) {
        UnverifiedStart.Builder start = findUnresolvedStart();
        return start != null
                && streamReplicaIndexes(start)
                                .filter(index -> isRolledBack(start, index)
                                        || ((start.getMergedPeers() | peersMergedInMemory) & (1 << index)) == 0)
                                .count()
                        >= group.getWriteQuorum();
    }

    /**
     * If a write quorum was rolled back, adds an incarnation for each that its disk never had. Every message carries the history,
     * so none of them can recover from another that has not heard of it.
     */
    void markLostQuorum(ReplicaGroup group) {
        UnverifiedStart.Builder start = findUnresolvedStart();
        if (start == null) {
            return;
        }
        List<Integer> indexes = streamReplicaIndexes(start)
                .filter(index -> isRolledBack(start, index))
                .boxed()
                .toList();
        if (indexes.size() >= group.getWriteQuorum()) {
            hasUnresolvedRollback = false;
            indexes.forEach(index -> history.addIncarnation(
                    index, history.getHighestIncarnations().get(index) + 1));
            onChange.run();
        }
    }

    private long countRunningPeers(UnverifiedStart.Builder start, Recovery recovery) {
        return streamReplicaIndexes(start)
                .filter(index -> recovery.isRegisteredWith(index)
                        && hasIncarnation(
                                start, index, history.getHighestIncarnations().get(index)))
                .count();
    }

    private void setMergedPeers(UnverifiedStart.Builder start, int peers) {
        if (peers != start.getMergedPeers()) {
            start.setMergedPeers(peers);
            onChange.run();
        }
    }

    private UnverifiedStart.@Nullable Builder findUnresolvedStart() {
        return hasUnresolvedRollback ? findStartAfter(ownIncarnation) : null;
    }

    private UnverifiedStart.@Nullable Builder findStartAfter(long incarnation) {
        return starts.stream()
                .filter(start -> ownIndex >= 0 && hasIncarnation(start, ownIndex, incarnation))
                .findFirst()
                .orElse(null);
    }

    /** The rollback of another incarnation is a separate fault. */
    private boolean isRolledBack(UnverifiedStart.Builder start, int replicaIndex) {
        return hasIncarnation(
                start,
                replicaIndex,
                replicaIndex == ownIndex ? ownIncarnation : incarnationByPeerIndex.getOrDefault(replicaIndex, 0L));
    }

    private static boolean hasIncarnation(UnverifiedStart.Builder start, int replicaIndex, long incarnation) {
        return incarnation != 0
                && replicaIndex < start.getIncarnationCountersCount()
                && start.getIncarnationCounters(replicaIndex) == getCounter(incarnation);
    }

    private static IntStream streamReplicaIndexes(UnverifiedStart.Builder start) {
        return IntStream.range(0, start.getIncarnationCountersCount());
    }

    private static UnverifiedStart.Builder createStart(List<Long> incarnations) {
        return UnverifiedStart.newBuilder()
                .addAllIncarnationCounters(
                        incarnations.stream().map(RollbackQuorum::getCounter).toList())
                .setLogPosition(UNKNOWN_POSITION)
                .setMergedPeers(0)
                .setHasInvalidatedMerges(false);
    }

    private static int getCounter(long incarnation) {
        return (int) (incarnation >>> GroupReplica.NONCE_BITS);
    }
}
