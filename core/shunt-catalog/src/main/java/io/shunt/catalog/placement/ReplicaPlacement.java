package io.shunt.catalog.placement;

import static java.util.Objects.requireNonNull;

import io.shunt.api.ShuntException;
import io.shunt.protocol.GroupRedundancy;
import io.shunt.protocol.Quorums;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.GroupConfiguration;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReconfigureGroup;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Assigns stations to replica groups that span as many zones and racks as exist. */
public final class ReplicaPlacement {
    private final List<Member> intakeNodes;
    private final List<ReplicaGroup> groups = new ArrayList<>();
    private final Set<String> assignedStations = new HashSet<>();
    private final Map<String, Integer> stationCountByNode = new HashMap<>();

    private ReplicaPlacement(List<Member> members) {
        intakeNodes = members.stream()
                .filter(member -> member.getRole() == NodeRole.INTAKE)
                .toList();
    }

    /** Returns the groups of a new cluster, with the default quorums. */
    public static List<ReplicaGroup> createGroups(List<Member> members) {
        return addGroups(members, List.of());
    }

    /** Returns the groups of a new cluster. They are disjoint as far as the node count and the racks allow. */
    public static List<ReplicaGroup> createGroups(List<Member> members, Quorums quorums) {
        return new ReplicaPlacement(members).assignStations(quorums);
    }

    /**
     * Returns {@code groups} followed by groups for the intake nodes that have none. These take the quorums of the last
     * group if those are not the default, and enough nodes exist.
     */
    public static List<ReplicaGroup> addGroups(List<Member> members, List<ReplicaGroup> groups) {
        ReplicaPlacement placement = new ReplicaPlacement(members);
        groups.forEach(placement::addGroup);
        Quorums quorums = Quorums.getDefault(placement.intakeNodes);
        if (!groups.isEmpty()) {
            Quorums previous = Quorums.fromGroup(groups.getLast());
            int previousNodeCount = (int)
                    placement.intakeNodes.stream().filter(placement::isAssigned).count();
            if (!previous.equals(Quorums.getDefault(previousNodeCount))
                    && previous.replicaCount() <= placement.intakeNodes.size()) {
                quorums = previous.confirmsSingleCopy()
                        ? new Quorums(previous.replicaCount(), 2, previous.readQuorum())
                        : previous;
            }
        }
        return placement.assignStations(quorums);
    }

    /** As {@link #addGroups}, but with the default quorums whatever the last group has. */
    public static List<ReplicaGroup> addDefaultGroups(List<Member> members, List<ReplicaGroup> groups) {
        ReplicaPlacement placement = new ReplicaPlacement(members);
        groups.forEach(placement::addGroup);
        return placement.assignStations(Quorums.getDefault(placement.intakeNodes));
    }

    /** Returns the groups of a cluster file, with other nodes in place of the replicas that have left its {@code members}. */
    public static List<ReplicaGroup> replaceAbsentReplicas(List<Member> members, List<ReplicaGroup> groups) {
        ReplicaPlacement placement = new ReplicaPlacement(members);
        groups.forEach(placement::addGroup);
        Set<String> nodeIds = placement.intakeNodes.stream().map(Member::getId).collect(Collectors.toSet());
        return groups.stream()
                .map(group -> nodeIds.containsAll(group.getReplicasList())
                        ? group
                        : placement.fillGroup(
                                group,
                                group.getReplicasCount() <= nodeIds.size()
                                        ? Quorums.fromGroup(group)
                                        : Quorums.getDefault(nodeIds.size())))
                .toList();
    }

    static List<ReplicaGroup> listUndersizedGroups(List<ReplicaGroup> groups) {
        return groups.stream()
                .filter(group -> GroupRedundancy.isUndersized(group, groups))
                .toList();
    }

    /** Returns the change that adds a replica of the last group to an undersized group, if one is eligible. */
    static Optional<ReconfigureGroup> planGrowth(Topology topology, ReplicaGroup group, Predicate<String> isEligible) {
        Quorums quorums = Quorums.getDefault(group.getReplicasCount() + 1);
        Function<String, Member> getMember = id -> requireNonNull(topology.findMember(id));
        List<Member> replicas = group.getReplicasList().stream().map(getMember).toList();
        return topology.getState().getGroupsList().getLast().getReplicasList().stream()
                .filter(id ->
                        !group.getReplicasList().contains(id) && !topology.isDecommissioning(id) && isEligible.test(id))
                .min(Comparator.comparing(id -> DomainOverlap.computeOverlap(getMember.apply(id), replicas)))
                .map(id -> ReconfigureGroup.newBuilder()
                        .setGroupId(group.getId())
                        .setBaseGroupEpoch(group.getEpoch())
                        .setConfiguration(GroupConfiguration.newBuilder()
                                .addAllReplicas(group.getReplicasList())
                                .addReplicas(id)
                                .setWriteQuorum(quorums.writeQuorum())
                                .setReadQuorum(quorums.readQuorum()))
                        .build());
    }

    private List<ReplicaGroup> assignStations(Quorums quorums) {
        if (!intakeNodes.isEmpty() && quorums.replicaCount() > intakeNodes.size()) {
            throw ShuntException.invalidArgument(
                    "N=%d exceeds the intake node count of %d".formatted(quorums.replicaCount(), intakeNodes.size()));
        }
        while (!intakeNodes.stream().allMatch(this::isAssigned)) {
            addGroup(createGroup(quorums));
        }
        return List.copyOf(groups);
    }

    private ReplicaGroup createGroup(Quorums quorums) {
        int groupId = groups.stream().mapToInt(ReplicaGroup::getId).max().orElse(-1) + 1;
        return fillGroup(ReplicaGroup.newBuilder().setId(groupId).build(), quorums);
    }

    /** Keeps those replicas of {@code initial} that are intake nodes, and adds others up to the replica count of {@code quorums}. */
    private ReplicaGroup fillGroup(ReplicaGroup initial, Quorums quorums) {
        Map<Integer, Integer> unassignedCountByRack = new HashMap<>();
        intakeNodes.stream()
                .filter(node -> !isAssigned(node))
                .forEach(node -> unassignedCountByRack.merge(node.getRack(), 1, Integer::sum));
        List<Member> replicas = new ArrayList<>();
        List<Member> candidates = new ArrayList<>();
        intakeNodes.forEach(
                node -> (initial.getReplicasList().contains(node.getId()) ? replicas : candidates).add(node));
        // A node that has a station but no replica was replaced by a repair, so it may still be unreachable.
        Comparator<Member> preference = Comparator.comparing(
                        (Member node) -> isAssigned(node) && !stationCountByNode.containsKey(node.getId()))
                .thenComparing(node -> DomainOverlap.computeOverlap(node, replicas))
                .thenComparingInt(node -> stationCountByNode.getOrDefault(node.getId(), 0))
                .thenComparingInt(node -> -unassignedCountByRack.getOrDefault(node.getRack(), 0));

        ReplicaGroup.Builder group = initial.toBuilder()
                .clearReplicas()
                .setWriteQuorum(quorums.writeQuorum())
                .setReadQuorum(quorums.readQuorum());
        while (replicas.size() < quorums.replicaCount()) {
            Member node = Collections.min(candidates, preference);
            candidates.remove(node);
            replicas.add(node);
            if (!isAssigned(node) && initial.getStationsCount() == 0) {
                group.addStations(node.getId());
            }
        }
        replicas.forEach(node -> group.addReplicas(node.getId()));
        return group.build();
    }

    private void addGroup(ReplicaGroup group) {
        groups.add(group);
        assignedStations.addAll(group.getStationsList());
        group.getReplicasList().forEach(id -> stationCountByNode.merge(id, group.getStationsCount(), Integer::sum));
    }

    private boolean isAssigned(Member node) {
        return assignedStations.contains(node.getId());
    }
}
