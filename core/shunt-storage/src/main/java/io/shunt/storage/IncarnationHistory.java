package io.shunt.storage;

import io.shunt.protocol.wire.GroupState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The latest incarnations of each replica of one group that this node has heard of, and those that its own disk has had.
 * The highest one alone cannot reveal an old disk, whose next incarnation may exceed the ones that it has forgotten.
 */
public final class IncarnationHistory {
    /** Each list is padded to this length, so that a start needs no free space for a larger state. */
    private static final int LENGTH = 8;

    /** {@link #LENGTH} ascending values for each replica. */
    private final List<Long> recentIncarnations = new ArrayList<>();

    private List<Long> highestIncarnations = List.of();
    /** Ascending, and complete from its first value. Empty if the state was written by a release without it. */
    private List<Long> ownIncarnations = new ArrayList<>();

    private long lastRestoredIncarnation;

    public void merge(GroupState state) {
        addIncarnations(state.getIncarnationsList(), 1);
        addRecentIncarnations(state.getRecentIncarnationsList());
        List<Long> other = state.getOwnIncarnationsList();
        if (ownIncarnations.isEmpty() || (!other.isEmpty() && other.getLast() > ownIncarnations.getLast())) {
            ownIncarnations = new ArrayList<>(other);
            lastRestoredIncarnation = other.isEmpty() ? 0 : other.getLast();
        }
    }

    public void writeTo(GroupState.Builder state) {
        state.addAllIncarnations(highestIncarnations)
                .addAllRecentIncarnations(recentIncarnations)
                .addAllOwnIncarnations(ownIncarnations);
    }

    /** Adapts the history to the group's present definition. It precedes every call below. */
    void initialize(int replicaCount, int ownIndex) {
        if (highestIncarnations.size() != replicaCount) {
            if (highestIncarnations.size() > replicaCount || !hasOwnRow(ownIndex)) {
                recentIncarnations.clear();
                ownIncarnations.clear();
            }
            addIncarnations(Collections.nCopies(replicaCount, 0L), 1);
        }
        if (ownIncarnations.isEmpty()) {
            ownIncarnations.addAll(Collections.nCopies(LENGTH, highestIncarnations.get(ownIndex)));
        }
    }

    /** Returns whether this disk has served the group with more than {@code replicaCount} replicas. */
    boolean hasServedLargerGroup(int replicaCount, int ownIndex) {
        return highestIncarnations.size() > replicaCount && hasOwnRow(ownIndex);
    }

    /** Returns false if the history is of another definition of the group, in which this node had another index. */
    private boolean hasOwnRow(int ownIndex) {
        return ownIndex < highestIncarnations.size()
                && (ownIncarnations.isEmpty() || ownIncarnations.contains(highestIncarnations.get(ownIndex)));
    }

    /** Returns an immutable list with the highest known incarnation of each replica; 0 means none. */
    List<Long> getHighestIncarnations() {
        return highestIncarnations;
    }

    List<Long> getRecentIncarnations() {
        return Collections.unmodifiableList(recentIncarnations);
    }

    /** Merges a peer's {@link #getRecentIncarnations}, and returns whether any was new. */
    boolean addRecentIncarnations(List<Long> incarnations) {
        return addIncarnations(incarnations, LENGTH);
    }

    void addIncarnation(int replicaIndex, long incarnation) {
        List<Long> incarnations = new ArrayList<>(highestIncarnations);
        incarnations.set(replicaIndex, incarnation);
        addIncarnations(incarnations, 1);
    }

    /** After {@code lostRows}, no earlier incarnation is evidence of a further loss. */
    void addOwnIncarnation(int ownIndex, long incarnation, boolean lostRows) {
        addIncarnation(ownIndex, incarnation);
        ownIncarnations.removeFirst();
        ownIncarnations.add(incarnation);
        if (lostRows) {
            Collections.fill(ownIncarnations, incarnation);
        }
    }

    /** Returns whether an earlier process had {@code incarnation} on this disk, after the last loss of rows. */
    boolean isRestoredIncarnation(long incarnation) {
        return incarnation <= lastRestoredIncarnation && ownIncarnations.contains(incarnation);
    }

    /** Returns whether a peer has reported an incarnation of this replica that its disk never had. */
    boolean hasForgottenIncarnation(int ownIndex) {
        return getRow(ownIndex).stream()
                .anyMatch(incarnation ->
                        incarnation > ownIncarnations.getFirst() && !ownIncarnations.contains(incarnation));
    }

    private boolean addIncarnations(List<Long> incarnations, int countPerReplica) {
        boolean changed = false;
        for (int index = 0; index < incarnations.size(); index++) {
            if (index / countPerReplica * LENGTH == recentIncarnations.size()) {
                changed = recentIncarnations.addAll(Collections.nCopies(LENGTH, 0L));
            }
            List<Long> row = getRow(index / countPerReplica);
            Long incarnation = incarnations.get(index);
            if (incarnation > row.getFirst() && !row.contains(incarnation)) {
                row.set(0, incarnation);
                Collections.sort(row);
                changed = true;
            }
        }
        if (changed) {
            highestIncarnations = IntStream.range(0, recentIncarnations.size() / LENGTH)
                    .mapToObj(replicaIndex -> getRow(replicaIndex).getLast())
                    .toList();
        }
        return changed;
    }

    private List<Long> getRow(int replicaIndex) {
        return recentIncarnations.subList(replicaIndex * LENGTH, (replicaIndex + 1) * LENGTH);
    }
}
