package io.shunt.catalog.placement;

import static java.util.Objects.requireNonNull;

import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Selects the destinations of copies for one plan, and limits the copies for each node and in all. */
final class CopyScheduler {
    private static final int MIN_CHANGE_LIMIT = 4;
    private static final int NODES_PER_CHANGE = 4;

    /** As a source or a destination. A node is the destination of one copy at most. */
    private static final int MAX_CHANGES_PER_NODE = 2;

    private final Topology topology;
    private final FleetHealth health;
    private final List<Member> candidates;
    private final Map<Integer, Member> candidateByZone = new HashMap<>();
    private final Map<String, Integer> stationCountByNodeId = new HashMap<>();
    private final Map<String, Integer> changeCountByNodeId = new HashMap<>();
    private final Set<String> destinationIds = new HashSet<>();
    private int remainingChangeCount;

    CopyScheduler(Topology topology, FleetHealth health, List<Member> candidates) {
        this.health = health;
        this.topology = topology;
        this.candidates = candidates;
        candidates.forEach(node -> candidateByZone.putIfAbsent(node.getZone(), node));
        remainingChangeCount =
                Math.max(MIN_CHANGE_LIMIT, topology.getMembers(NodeRole.INTAKE).size() / NODES_PER_CHANGE);
        topology.getState().getGroupsList().forEach(group -> addStationCount(group, group.getStationsCount()));
    }

    /** Counts the pending change of {@code group} towards the limits. */
    void recordRunningChange(ReplicaGroup group) {
        remainingChangeCount--;
        for (String nodeId : group.getReplicasList()) {
            changeCountByNodeId.merge(nodeId, 1, Integer::sum);
            if (GroupChanges.isJoining(group, nodeId)) {
                destinationIds.add(nodeId);
            }
        }
    }

    void recordNewChange(ReplicaGroup previous, ReplicaGroup changed) {
        addStationCount(previous, -previous.getStationsCount());
        addStationCount(changed, changed.getStationsCount());
        recordRunningChange(changed);
    }

    boolean canCopyFrom(List<String> sourceIds) {
        return remainingChangeCount > 0 && sourceIds.stream().allMatch(this::isBelowChangeLimit);
    }

    boolean hasCandidate(ReplicaGroup group, List<String> excludedIds) {
        Predicate<String> hasSpace = health.createSpaceTest(group);
        return candidates.stream().anyMatch(node -> !excludedIds.contains(node.getId()) && hasSpace.test(node.getId()));
    }

    /** Returns whether some candidate's zone has fewer than {@code sameZoneCount} of {@code memberIds}. */
    boolean hasSparserZone(List<String> memberIds, long sameZoneCount) {
        return candidateByZone.values().stream()
                .anyMatch(node -> computeOverlap(node.getId(), memberIds).sameZoneCount() < sameZoneCount);
    }

    /**
     * Returns the least loaded of the nodes with space for {@code group} that overlap least with {@code memberIds}. It is empty while all of those are at
     * their limit, because a worse spread would outlast the wait.
     */
    Optional<String> selectDestination(ReplicaGroup group, List<String> memberIds, List<String> excludedIds) {
        List<Member> members = memberIds.stream().map(this::getMember).toList();
        TreeMap<DomainOverlap, List<String>> idsByOverlap = new TreeMap<>();
        Predicate<String> hasSpace = health.createSpaceTest(group);
        for (Member node : candidates) {
            if (!memberIds.contains(node.getId())
                    && !excludedIds.contains(node.getId())
                    && hasSpace.test(node.getId())) {
                idsByOverlap
                        .computeIfAbsent(DomainOverlap.computeOverlap(node, members), _ -> new ArrayList<>())
                        .add(node.getId());
            }
        }
        return idsByOverlap.values().stream()
                .limit(1)
                .flatMap(List::stream)
                .filter(nodeId -> isBelowChangeLimit(nodeId) && !destinationIds.contains(nodeId))
                .min(Comparator.comparingInt(this::getStationCount));
    }

    DomainOverlap computeOverlap(String nodeId, List<String> otherIds) {
        return DomainOverlap.computeOverlap(
                getMember(nodeId), otherIds.stream().map(this::getMember).toList());
    }

    /** Returns the number of stations whose scans the node stores, which is the measure of its load. */
    int getStationCount(String nodeId) {
        return stationCountByNodeId.getOrDefault(nodeId, 0);
    }

    private boolean isBelowChangeLimit(String nodeId) {
        return changeCountByNodeId.getOrDefault(nodeId, 0) < MAX_CHANGES_PER_NODE;
    }

    private void addStationCount(ReplicaGroup group, int stationCount) {
        group.getReplicasList().forEach(nodeId -> stationCountByNodeId.merge(nodeId, stationCount, Integer::sum));
    }

    private Member getMember(String nodeId) {
        return requireNonNull(topology.findMember(nodeId), nodeId);
    }
}
