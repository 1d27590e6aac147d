package io.shunt.protocol;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GroupChange;
import io.shunt.protocol.wire.GroupConfiguration;
import io.shunt.protocol.wire.GroupCopyProgress;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReconfigureGroup;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.ScanRange;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The one operation that adds, replaces and removes the members of a replica group, and changes its quorums. From {@link
 * #startChange}, writes go to the new members, and each member copies the earlier rows from the <i>sources</i>. {@link
 * #completeChange} then releases the sources. See models/group.pml and journal/decisions/group-configurations.md.
 */
public final class GroupChanges {
    private GroupChanges() {}

    /**
     * Starts a change in {@code topology}, which already has its next epoch. It supersedes a pending change, whose joining
     * members then copy again, and whose leaving members stop being sources. A refusal is a {@link ShuntException}.
     */
    public static void startChange(ClusterState.Builder topology, ReconfigureGroup request) {
        int index = IntStream.range(0, topology.getGroupsCount())
                .filter(candidate -> topology.getGroups(candidate).getId() == request.getGroupId())
                .findFirst()
                .orElseThrow(() -> ShuntException.invalidArgument("no replica group has id=" + request.getGroupId()));
        ReplicaGroup group = topology.getGroups(index);
        if (request.getBaseGroupEpoch() != group.getEpoch()) {
            throw new ShuntException(
                    ErrorCode.VERSION_CONFLICT,
                    "base_group_epoch=%d, but group %d has epoch=%d"
                            .formatted(request.getBaseGroupEpoch(), group.getId(), group.getEpoch()));
        }
        for (String nodeId : request.getConfiguration().getReplicasList()) {
            if (topology.getMembersList().stream()
                    .noneMatch(member -> member.getId().equals(nodeId) && member.getRole() == NodeRole.INTAKE)) {
                throw ShuntException.invalidArgument("replica='%s' is not an intake node".formatted(nodeId));
            }
        }
        // The catalog never reuses a topology epoch. A group from a backup can have a higher one.
        long epoch = Math.max(topology.getEpoch(), group.getEpoch() + 1);
        topology.setGroups(index, createChangedGroup(group, request.getConfiguration(), epoch));
    }

    private static ReplicaGroup createChangedGroup(ReplicaGroup group, GroupConfiguration target, long epoch) {
        List<String> replicas = target.getReplicasList();
        var quorums = new Quorums(replicas.size(), target.getWriteQuorum(), target.getReadQuorum());
        if (Set.copyOf(replicas).size() < replicas.size()) {
            throw ShuntException.invalidArgument("replicas=%s repeats a node".formatted(replicas));
        }
        if (quorums.confirmsSingleCopy()) {
            throw ShuntException.invalidArgument("write_quorum=1, expected at least 2 for several replicas");
        }
        List<String> sources = listCompleteMembers(group);
        int keptCount = (int) sources.stream().filter(replicas::contains).count();
        int minReadQuorum = getMinReadQuorum(group, quorums);
        if (keptCount < minReadQuorum) {
            throw ShuntException.invalidArgument(
                    "replicas=%s must keep %d of %s, which answer the sweeps of group %d during the change; use several steps"
                            .formatted(replicas, minReadQuorum, sources, group.getId()));
        }
        int readQuorum = Math.min(keptCount, Math.max(group.getReadQuorum(), target.getReadQuorum()));
        return group.toBuilder()
                .setEpoch(epoch)
                .clearReplicas()
                .addAllReplicas(replicas)
                .setWriteQuorum(target.getWriteQuorum())
                .setReadQuorum(readQuorum)
                .setChange(GroupChange.newBuilder()
                        .addAllSources(sources)
                        .setSourceQuorum(getSourceQuorum(group))
                        .setFinalReadQuorum(target.getReadQuorum())
                        .setPreviousEpoch(group.getEpoch()))
                .build();
    }

    /** Returns how many complete members have every confirmed row during a change of {@code group} to {@code target}. */
    public static int getMinReadQuorum(ReplicaGroup group, Quorums target) {
        return Math.max(getSourceQuorum(group), target.replicaCount() - target.writeQuorum() + 1);
    }

    /**
     * Safety needs only a write quorum of members with each earlier row. Fewer than a source quorum lack it, so failed sources
     * beyond that count have it without a copy. The change also waits for each joining member that has not failed.
     *
     * @param hasCopied tests whether a member has reported the end of its copy in the group's epoch
     */
    public static boolean canCompleteChange(
            ReplicaGroup group, Predicate<String> hasCopied, Predicate<String> hasFailed) {
        if (!group.hasChange()) {
            return false;
        }
        long failedSourceCount = listCompleteMembers(group).stream()
                .filter(hasFailed.and(hasCopied.negate()))
                .count();
        long minCopyCount = group.getReplicasList().stream().filter(hasCopied).count()
                + Math.max(0, failedSourceCount - (group.getChange().getSourceQuorum() - 1));
        return minCopyCount >= group.getWriteQuorum()
                && group.getReplicasList().stream()
                        .allMatch(id -> hasCopied.test(id) || hasFailed.test(id) || !isJoining(group, id));
    }

    /**
     * Returns the base for a change that supersedes that of {@code group}. A joining member that has finished its copy lacks no row
     * of an earlier epoch, so the source quorum also holds with it among the sources.
     */
    public static ReplicaGroup addCopiedSources(ReplicaGroup group, Predicate<String> hasCopied) {
        ReplicaGroup.Builder base = group.toBuilder();
        group.getReplicasList().stream()
                .filter(nodeId -> isJoining(group, nodeId) && hasCopied.test(nodeId))
                .forEach(nodeId -> base.getChangeBuilder().addSources(nodeId));
        return base.build();
    }

    /** Returns whether one member's {@code copies} report the end of its copy in the epoch of {@code group}. */
    public static boolean hasCopied(ReplicaGroup group, List<GroupCopyProgress> copies) {
        return copies.stream()
                .anyMatch(copy -> copy.getGroupId() == group.getId()
                        && copy.getGroupEpoch() == group.getEpoch()
                        && copy.getIsComplete());
    }

    public static ReplicaGroup completeChange(ReplicaGroup group) {
        return group.toBuilder()
                .setReadQuorum(group.getChange().getFinalReadQuorum())
                .clearChange()
                .build();
    }

    /** Release 0.3.0 appended replicas to a group without raising its epoch. */
    public static boolean isLaterConfiguration(ReplicaGroup group, ReplicaGroup earlier) {
        return group.getId() == earlier.getId()
                && group.getStationsList().equals(earlier.getStationsList())
                && (group.getEpoch() == earlier.getEpoch()
                        ? group.getReplicasCount() > earlier.getReplicasCount()
                                && Collections.indexOfSubList(group.getReplicasList(), earlier.getReplicasList()) == 0
                        : group.getEpoch() > earlier.getEpoch());
    }

    /** Returns whether {@code nodeId} is a member that may lack the rows of earlier epochs. */
    public static boolean isJoining(ReplicaGroup group, String nodeId) {
        return group.hasChange()
                && group.getReplicasList().contains(nodeId)
                && !group.getChange().getSourcesList().contains(nodeId);
    }

    /** Returns a range that names {@code group}, and the epochs in which a member may answer for it. */
    public static ScanRange.Builder createRange(ReplicaGroup group) {
        ScanRange.Builder range =
                ScanRange.newBuilder().setGroupId(group.getId()).setGroupEpoch(group.getEpoch());
        return group.hasChange() ? range.setPreviousGroupEpoch(group.getChange().getPreviousEpoch()) : range;
    }

    /** Returns the members that are not joining. */
    public static List<String> listCompleteMembers(ReplicaGroup group) {
        return group.getReplicasList().stream()
                .filter(nodeId -> !isJoining(group, nodeId))
                .toList();
    }

    /** Returns how many of the {@linkplain #listCompleteMembers complete members} together hold every confirmed row. */
    public static int getSourceQuorum(ReplicaGroup group) {
        return Math.max(group.getChange().getSourceQuorum(), group.getReplicasCount() - group.getWriteQuorum() + 1);
    }

    /** Returns the nodes whose disks the group relies on: its members, and then the leaving sources. */
    public static List<String> listParticipants(ReplicaGroup group) {
        return Stream.concat(group.getReplicasList().stream(), group.getChange().getSourcesList().stream())
                .distinct()
                .toList();
    }
}
