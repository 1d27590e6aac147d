package io.shunt.storage;

import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.wire.GroupState;
import io.shunt.protocol.wire.RecentIncarnations;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.ReplicaStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The latest incarnations of each replica of one group that this node has heard of, and those that its own disk has had.
 * The highest one alone cannot reveal an old disk, whose next incarnation may exceed the ones that it has forgotten.
 */
public final class IncarnationHistory {
    /** Each list is padded to this length, so that a start needs no free space for a larger state. */
    private static final int LENGTH = 8;

    private static final List<Long> NO_INCARNATIONS = Collections.nCopies(LENGTH, 0L);

    /** {@link #LENGTH} ascending values for each replica. */
    private final Map<String, List<Long>> incarnationsByNodeId = new LinkedHashMap<>();
    /** Ascending, and complete from its first value. Empty if the state was written by a release without it. */
    private List<Long> ownIncarnations = new ArrayList<>();

    private long lastRestoredIncarnation;

    public void merge(GroupState state) {
        for (int index = 0; index < state.getIncarnationsCount(); index++) {
            addIncarnation(getNodeId(state, index), state.getIncarnations(index));
        }
        for (int index = 0; index < state.getRecentIncarnationsCount(); index++) {
            addIncarnation(getNodeId(state, index / LENGTH), state.getRecentIncarnations(index));
        }
        List<Long> other = state.getOwnIncarnationsList();
        if (ownIncarnations.isEmpty() || (!other.isEmpty() && other.getLast() > ownIncarnations.getLast())) {
            ownIncarnations = new ArrayList<>(other);
            lastRestoredIncarnation = other.isEmpty() ? 0 : other.getLast();
        }
    }

    /** Formats 1 and 2 have no node ids, so a placeholder stands for each index until {@link #initialize}. */
    static String getNodeId(GroupState state, int index) {
        return index < state.getNodeIdsCount() ? state.getNodeIds(index) : formatPlaceholder(index);
    }

    private static String formatPlaceholder(int index) {
        return "#" + index;
    }

    /** Returns the member that {@code storedId} is a placeholder for, or else {@code storedId}. Indexes hold only in epoch 0. */
    static String resolvePlaceholder(String storedId, ReplicaGroup group) {
        boolean isFirstChange = group.hasChange() && group.getChange().getPreviousEpoch() == 0;
        List<String> nodeIds = isFirstChange ? group.getChange().getSourcesList() : group.getReplicasList();
        for (int index = 0; (isFirstChange || group.getEpoch() == 0) && index < nodeIds.size(); index++) {
            if (storedId.equals(formatPlaceholder(index))) {
                return nodeIds.get(index);
            }
        }
        return storedId;
    }

    public void writeTo(GroupState.Builder state) {
        incarnationsByNodeId.forEach((nodeId, incarnations) -> state.addNodeIds(nodeId)
                .addIncarnations(incarnations.getLast())
                .addAllRecentIncarnations(incarnations));
        state.addAllOwnIncarnations(ownIncarnations);
    }

    /** Returns whether this disk has served epoch 0 with more replicas. Release 0.3.0 added them without an epoch. */
    boolean hasServedLargerGroup(ReplicaGroup group, String ownId) {
        return group.getEpoch() == 0
                && incarnationsByNodeId.size() > group.getReplicasCount()
                && hasOwnEntry(group, ownId);
    }

    /** Returns false if the history is of another definition of the group, in which this node had another index. */
    private boolean hasOwnEntry(ReplicaGroup group, String ownId) {
        return incarnationsByNodeId.containsKey(ownId)
                || incarnationsByNodeId.keySet().stream()
                        .anyMatch(id -> resolvePlaceholder(id, group).equals(ownId)
                                && (ownIncarnations.isEmpty() || ownIncarnations.contains(getHighestIncarnation(id))));
    }

    /** Keeps the entries of the group's present participants. It precedes every call below. */
    void initialize(ReplicaGroup group, String ownId) {
        Map<String, List<Long>> stored = new LinkedHashMap<>();
        if (group.getEpoch() > 0
                || incarnationsByNodeId.size() == group.getReplicasCount()
                || hasOwnEntry(group, ownId)) {
            incarnationsByNodeId.forEach(
                    (id, incarnations) -> stored.computeIfAbsent(resolvePlaceholder(id, group), _ -> new ArrayList<>())
                            .addAll(incarnations));
        } else {
            ownIncarnations.clear();
        }
        incarnationsByNodeId.clear();
        for (String nodeId : GroupChanges.listParticipants(group)) {
            stored.getOrDefault(nodeId, NO_INCARNATIONS).forEach(incarnation -> addIncarnation(nodeId, incarnation));
        }
        if (ownIncarnations.isEmpty()) {
            ownIncarnations.addAll(Collections.nCopies(LENGTH, getHighestIncarnation(ownId)));
        }
        addIncarnation(ownId, ownIncarnations.getLast());
    }

    /**
     * Called for a peer that may have left the group and joined again on a new disk. It would take the incarnations of its
     * earlier membership for a loss of rows.
     */
    void forgetPeer(String peerId) {
        incarnationsByNodeId.put(peerId, new ArrayList<>(NO_INCARNATIONS));
    }

    /** Returns the ids in the order of {@link #writeTo}. */
    Set<String> getNodeIds() {
        return incarnationsByNodeId.keySet();
    }

    /** Returns 0 if none is known. */
    long getHighestIncarnation(String nodeId) {
        return incarnationsByNodeId.getOrDefault(nodeId, NO_INCARNATIONS).getLast();
    }

    /** Returns the highest incarnation of {@code nodeId} that the sender of {@code status} knows, or 0. */
    static long findHighestIncarnation(ReplicaStatus status, String nodeId) {
        List<Long> incarnations = listIncarnations(status, nodeId);
        return incarnations.isEmpty() ? 0 : incarnations.getLast();
    }

    private static List<Long> listIncarnations(ReplicaStatus status, String nodeId) {
        return status.getIncarnationsByNodeIdOrDefault(nodeId, RecentIncarnations.getDefaultInstance())
                .getValuesList();
    }

    void addToStatus(ReplicaStatus.Builder status) {
        incarnationsByNodeId.forEach((nodeId, incarnations) -> status.putIncarnationsByNodeId(
                nodeId,
                RecentIncarnations.newBuilder().addAllValues(incarnations).build()));
    }

    /** Merges a peer's history, and returns whether any incarnation was new. */
    boolean mergeStatus(ReplicaStatus status) {
        boolean hasChanged = false;
        for (String nodeId : incarnationsByNodeId.keySet()) {
            for (long incarnation : listIncarnations(status, nodeId)) {
                hasChanged |= addIncarnation(nodeId, incarnation);
            }
        }
        return hasChanged;
    }

    /** Returns whether {@code incarnation} was new, and recent enough to keep. */
    boolean addIncarnation(String nodeId, long incarnation) {
        List<Long> incarnations = incarnationsByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>(NO_INCARNATIONS));
        if (incarnation <= incarnations.getFirst() || incarnations.contains(incarnation)) {
            return false;
        }
        incarnations.set(0, incarnation);
        Collections.sort(incarnations);
        return true;
    }

    /** After {@code resetsHistory}, no earlier incarnation is evidence of a further loss. */
    void addOwnIncarnation(String ownId, long incarnation, boolean resetsHistory) {
        addIncarnation(ownId, incarnation);
        ownIncarnations.removeFirst();
        ownIncarnations.add(incarnation);
        if (resetsHistory) {
            Collections.fill(ownIncarnations, incarnation);
        }
    }

    /** Returns whether an earlier process had {@code incarnation} on this disk, after the last loss of rows. */
    boolean isRestoredIncarnation(long incarnation) {
        return incarnation <= lastRestoredIncarnation && ownIncarnations.contains(incarnation);
    }

    /** Returns whether later starts without a loss of rows have displaced {@code incarnation} from the history. */
    boolean precedesOwnHistory(long incarnation) {
        return incarnation < ownIncarnations.getFirst() && ownIncarnations.getFirst() < ownIncarnations.get(1);
    }

    /** Returns whether a peer has reported an incarnation of this replica that its disk never had. */
    boolean hasForgottenIncarnation(String ownId) {
        return incarnationsByNodeId.getOrDefault(ownId, NO_INCARNATIONS).stream()
                .anyMatch(incarnation ->
                        incarnation > ownIncarnations.getFirst() && !ownIncarnations.contains(incarnation));
    }
}
