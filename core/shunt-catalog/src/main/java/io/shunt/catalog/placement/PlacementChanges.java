package io.shunt.catalog.placement;

import io.shunt.api.ShuntException;
import io.shunt.catalog.audit.AuditLog;
import io.shunt.catalog.audit.GroupHistory;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.Quorums;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.SetDecommissioning;
import io.shunt.protocol.wire.SetStationClosed;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Records decommissions and closed stations in a topology. A refusal is a {@link ShuntException}. */
public final class PlacementChanges {
    private static final int MIN_INTAKE_NODE_COUNT = 2;

    private PlacementChanges() {}

    public static void setDecommissioning(ClusterState.Builder topology, SetDecommissioning request) {
        String nodeId = request.getNodeId();
        if (topology.getMembersList().stream()
                .noneMatch(node -> node.getId().equals(nodeId) && node.getRole() == NodeRole.INTAKE)) {
            throw ShuntException.invalidArgument("no intake node has id='%s'".formatted(nodeId));
        }
        if (!request.getDecommissioning()
                && topology.getDecommissioningNodeIdsList().contains(nodeId)) {
            markGroupsOnAllNodes(topology);
        }
        Set<String> nodeIds = updateSet(topology.getDecommissioningNodeIdsList(), nodeId, request.getDecommissioning());
        topology.clearDecommissioningNodeIds().addAllDecommissioningNodeIds(nodeIds);
        int remainingCount =
                new Topology(topology.build()).listRemainingIntakeNodes().size();
        if (request.getDecommissioning() && remainingCount < MIN_INTAKE_NODE_COUNT) {
            throw ShuntException.invalidArgument(
                    "without id='%s' the intake node count is %d, expected at least %d for two copies of each scan; add a node first"
                            .formatted(nodeId, remainingCount, MIN_INTAKE_NODE_COUNT));
        }
    }

    public static void setStationClosed(ClusterState.Builder topology, SetStationClosed request) {
        new Topology(topology.build()).requireGroup(request.getStation());
        Set<String> stations = updateSet(topology.getClosedStationsList(), request.getStation(), request.getClosed());
        topology.clearClosedStations().addAllClosedStations(stations);
    }

    /** Called before an intake node returns without a new group, which would make {@link GroupAdoption} grow the others. */
    public static void markGroupsOnAllNodes(ClusterState.Builder topology) {
        int nodeCount =
                new Topology(topology.build()).listRemainingIntakeNodes().size();
        markDefaultSize(
                topology,
                group -> nodeCount <= group.getReplicasCount()
                        && group.getReplicasCount() < Quorums.DEFAULT_REPLICA_COUNT
                        && Quorums.fromGroup(group).equals(Quorums.getDefault(group.getReplicasCount())));
    }

    /** Returns {@code finalized} with a record of the groups that decommissions have reduced before cluster version 7. */
    public static ClusterState markEarlierReductions(ClusterState finalized, AuditLog audit) {
        Map<Integer, Integer> maxCountByGroupId = GroupHistory.computeMaxReplicaCounts(audit);
        ClusterState.Builder topology = finalized.toBuilder();
        markDefaultSize(
                topology,
                group -> group.getReplicasCount()
                                < Math.min(
                                        Quorums.DEFAULT_REPLICA_COUNT, maxCountByGroupId.getOrDefault(group.getId(), 0))
                        && !finalized.getShrunkGroupIdsList().contains(group.getId()));
        return topology.build();
    }

    /** Records that the groups for which {@code isLimited} holds grow to the default size when enough intake nodes exist. */
    public static void markDefaultSize(ClusterState.Builder topology, Predicate<ReplicaGroup> isLimited) {
        List<Integer> groupIds = topology.getGroupsList().stream()
                .filter(group -> isLimited.test(group)
                        && !topology.getDefaultSizeGroupIdsList().contains(group.getId()))
                .map(ReplicaGroup::getId)
                .toList();
        if (!groupIds.isEmpty() && FeatureGate.V0_6.isOpen(topology.build())) {
            topology.addAllDefaultSizeGroupIds(groupIds);
        }
    }

    /** Removes a node on which no group relies any more. It removes one at most, so that two epochs' majorities of witnesses intersect. */
    static void removeDecommissionedNode(ClusterState.Builder topology) {
        topology.getDecommissioningNodeIdsList().stream()
                .filter(nodeId -> topology.getGroupsList().stream()
                        .noneMatch(group -> GroupChanges.listParticipants(group).contains(nodeId)))
                .findFirst()
                .ifPresent(nodeId -> {
                    Set<String> nodeIds = updateSet(topology.getDecommissioningNodeIdsList(), nodeId, false);
                    List<Member> members = topology.getMembersList().stream()
                            .filter(member -> !member.getId().equals(nodeId))
                            .toList();
                    topology.clearDecommissioningNodeIds()
                            .addAllDecommissioningNodeIds(nodeIds)
                            .clearMembers()
                            .addAllMembers(members);
                });
    }

    private static Set<String> updateSet(List<String> values, String value, boolean isIncluded) {
        Set<String> updated = new TreeSet<>(values);
        if (isIncluded) {
            updated.add(value);
        } else {
            updated.remove(value);
        }
        return updated;
    }
}
