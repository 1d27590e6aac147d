package io.shunt.protocol;

import io.shunt.protocol.wire.ClusterStateOrBuilder;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** Measures the redundancy of replica groups, for the status and for the catalog leader's metrics. */
public final class GroupRedundancy {
    private GroupRedundancy() {}

    /** Returns the groups that have a pending change, have shrunk and are to grow again, or have a member that fails {@code isServing}. */
    public static List<ReplicaGroup> listUnderReplicatedGroups(
            Topology topology, BiPredicate<String, ReplicaGroup> isServing) {
        int defaultReplicaCount =
                Quorums.getDefault(topology.listRemainingIntakeNodes()).replicaCount();
        return topology.getState().getGroupsList().stream()
                .filter(group -> group.hasChange()
                        || topology.getState().getShrunkGroupIdsList().contains(group.getId())
                        || (group.getReplicasCount() < defaultReplicaCount
                                && (hasDefaultSize(topology.getState(), group)
                                        || isUndersized(
                                                group, topology.getState().getGroupsList())))
                        || !group.getReplicasList().stream().allMatch(nodeId -> isServing.test(nodeId, group)))
                .toList();
    }

    /** Returns whether {@code group} has fewer replicas than the last of {@code groups}, because the cluster was smaller when it was created. */
    public static boolean isUndersized(ReplicaGroup group, List<ReplicaGroup> groups) {
        return group.getReplicasCount()
                        < Math.min(
                                Quorums.DEFAULT_REPLICA_COUNT, groups.getLast().getReplicasCount())
                && new Quorums(group.getReplicasCount(), group.getWriteQuorum(), group.getReadQuorum())
                        .equals(Quorums.getDefault(group.getReplicasCount()));
    }

    /** Returns whether a lack of intake nodes has limited the size of {@code group}, so that its quorums are not the operator's choice. */
    public static boolean hasDefaultSize(ClusterStateOrBuilder state, ReplicaGroup group) {
        return state.getDefaultSizeGroupIdsList().contains(group.getId()) || hasUnrecordedReduction(state, group);
    }

    /**
     * Before cluster version 7 nothing records a reduction. A group is created with no more stations than replicas, so one with
     * more shows that the cluster once had only that many nodes.
     */
    private static boolean hasUnrecordedReduction(ClusterStateOrBuilder state, ReplicaGroup group) {
        return group.getEpoch() > 0
                && group.getReplicasCount() < Quorums.DEFAULT_REPLICA_COUNT
                && Quorums.fromGroup(group).equals(Quorums.getDefault(group.getReplicasCount()))
                && state.getGroupsList().stream()
                        .anyMatch(other -> other.getEpoch() > 0
                                && other.getStationsCount() > other.getReplicasCount()
                                && other.getReplicasCount() <= group.getReplicasCount()
                                && !state.getShrunkGroupIdsList().contains(other.getId()));
    }

    /** Counts the groups that would lack a quorum without one of their racks. */
    public static int countRackDependentGroups(Topology topology) {
        return countDependentGroups(topology, Member::getRack);
    }

    /** Counts the groups that would lack a quorum without one of their zones. It is 0 in a cluster with one zone. */
    public static int countZoneDependentGroups(Topology topology) {
        long zoneCount = topology.getMembers(NodeRole.INTAKE).stream()
                .map(Member::getZone)
                .distinct()
                .count();
        return zoneCount > 1 ? countDependentGroups(topology, Member::getZone) : 0;
    }

    private static int countDependentGroups(Topology topology, Function<Member, Integer> getDomain) {
        int groupCount = 0;
        for (ReplicaGroup group : topology.getState().getGroupsList()) {
            Quorums quorums = Quorums.fromGroup(group);
            int spareCount = quorums.replicaCount() - Math.max(quorums.writeQuorum(), quorums.readQuorum());
            List<Integer> domains = group.getReplicasList().stream()
                    .map(topology::findMember)
                    .filter(Objects::nonNull)
                    .map(getDomain)
                    .toList();
            if (domains.stream().anyMatch(domain -> Collections.frequency(domains, domain) > spareCount)) {
                groupCount++;
            }
        }
        return groupCount;
    }
}
