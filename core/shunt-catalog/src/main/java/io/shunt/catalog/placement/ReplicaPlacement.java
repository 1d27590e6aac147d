package io.shunt.catalog.placement;

import static java.util.Objects.requireNonNull;

import io.shunt.api.ShuntException;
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

/** Assigns stations to replica groups that span as many racks as exist. */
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
     * group, unless that group has every node that existed, in which case the default applies.
     */
    public static List<ReplicaGroup> addGroups(List<Member> members, List<ReplicaGroup> groups) {
        ReplicaPlacement placement = new ReplicaPlacement(members);
        groups.forEach(placement::addGroup);
        Quorums quorums = Quorums.getDefault(placement.intakeNodes.size());
        if (!groups.isEmpty()) {
            ReplicaGroup last = groups.getLast();
            Quorums previous = new Quorums(last.getReplicasCount(), last.getWriteQuorum(), last.getReadQuorum());
            if (!previous.equals(Quorums.getDefault(placement.assignedStations.size()))) {
                quorums = previous.confirmsSingleCopy()
                        ? new Quorums(previous.replicaCount(), 2, previous.readQuorum())
                        : previous;
            }
        }
        return placement.assignStations(quorums);
    }

    /** Returns the groups that have fewer replicas than the last one, because the cluster was smaller when they were created. */
    static List<ReplicaGroup> listUndersizedGroups(List<ReplicaGroup> groups) {
        return groups.stream()
                .filter(group -> group.getReplicasCount()
                        < Math.min(
                                Quorums.DEFAULT_REPLICA_COUNT, groups.getLast().getReplicasCount()))
                .filter(group -> new Quorums(group.getReplicasCount(), group.getWriteQuorum(), group.getReadQuorum())
                        .equals(Quorums.getDefault(group.getReplicasCount())))
                .toList();
    }

    /** Returns the change that adds a replica of the last group to an undersized group, if one is eligible. */
    static Optional<ReconfigureGroup> planGrowth(Topology topology, ReplicaGroup group, Predicate<String> isEligible) {
        Quorums quorums = Quorums.getDefault(group.getReplicasCount() + 1);
        Function<String, Integer> getRack =
                id -> requireNonNull(topology.findMember(id)).getRack();
        List<Integer> racks = group.getReplicasList().stream().map(getRack).toList();
        return topology.getState().getGroupsList().getLast().getReplicasList().stream()
                .filter(id -> !group.getReplicasList().contains(id) && isEligible.test(id))
                .min(Comparator.comparingInt(id -> Collections.frequency(racks, getRack.apply(id))))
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
        Map<Integer, Integer> unassignedCountByRack = new HashMap<>();
        intakeNodes.stream()
                .filter(node -> !isAssigned(node))
                .forEach(node -> unassignedCountByRack.merge(node.getRack(), 1, Integer::sum));
        Map<Integer, Integer> replicaCountByRack = new HashMap<>();
        Comparator<Member> preference = Comparator.<Member>comparingInt(
                        node -> replicaCountByRack.getOrDefault(node.getRack(), 0))
                .thenComparingInt(node -> stationCountByNode.getOrDefault(node.getId(), 0))
                .thenComparingInt(node -> -unassignedCountByRack.getOrDefault(node.getRack(), 0));

        ReplicaGroup.Builder group = ReplicaGroup.newBuilder()
                .setId(groups.stream().mapToInt(ReplicaGroup::getId).max().orElse(-1) + 1)
                .setWriteQuorum(quorums.writeQuorum())
                .setReadQuorum(quorums.readQuorum());
        List<Member> candidates = new ArrayList<>(intakeNodes);
        while (group.getReplicasCount() < quorums.replicaCount()) {
            Member node = Collections.min(candidates, preference);
            candidates.remove(node);
            replicaCountByRack.merge(node.getRack(), 1, Integer::sum);
            group.addReplicas(node.getId());
            if (!isAssigned(node)) {
                group.addStations(node.getId());
            }
        }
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
