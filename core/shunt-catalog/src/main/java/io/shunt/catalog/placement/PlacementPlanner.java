package io.shunt.catalog.placement;

import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.GroupRedundancy;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.Quorums;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GroupConfiguration;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.ReconfigureGroup;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Computes one step of repair, decommissioning and rebalancing, as a pure function of a topology and the fleet's health.
 * Copies are given out in order of urgency: replacements for the groups with the fewest serving members, growth, and moves.
 */
final class PlacementPlanner {
    private static final int MIN_SHRUNK_REPLICA_COUNT = 3;

    private final Topology topology;
    private final FleetHealth health;
    private final RepairPolicy policy;
    private final CopyScheduler scheduler;
    private final ClusterState.Builder next;
    private final Set<Integer> shrunkGroupIds;
    private final Set<Integer> changedGroupIds = new HashSet<>();

    /** The groups that this plan reduces for lack of nodes. */
    private final Set<Integer> limitedGroupIds = new HashSet<>();

    /** The count of intake nodes that are not being decommissioned, and their default quorums. */
    private final int remainingNodeCount;

    private final Quorums defaultQuorums;

    PlacementPlanner(Topology topology, FleetHealth health) {
        this.topology = topology;
        this.health = health;
        policy = new RepairPolicy(topology, health);
        List<Member> remainingNodes = topology.listRemainingIntakeNodes();
        remainingNodeCount = remainingNodes.size();
        defaultQuorums = Quorums.getDefault(remainingNodes);
        scheduler = new CopyScheduler(
                topology,
                health,
                remainingNodes.stream().filter(policy::isDestinationCandidate).toList());
        next = topology.getState().toBuilder().setEpoch(topology.getEpoch() + 1);
        shrunkGroupIds = new LinkedHashSet<>(next.getShrunkGroupIdsList());
    }

    /** Returns the topology of the next epoch, unless nothing is to change. Call it once. */
    Optional<ClusterState> planNextTopology(boolean mayEndRebalance) {
        ClusterState unchanged = next.build();
        List<ReplicaGroup> groups = unchanged.getGroupsList().stream()
                .filter(group -> topology.isGroupStarted(group.getId()))
                .sorted(Comparator.comparingInt(health::countServingMembers))
                .toList();
        groups.stream().filter(this::isCopying).forEach(scheduler::recordRunningChange);
        if (FeatureGate.V0_6.isOpen(unchanged)) {
            unchanged.getGroupsList().stream()
                    .filter(group -> topology.isGroupEmpty(group.getId()) && !topology.isGroupStarted(group.getId()))
                    .forEach(this::redefineEmptyGroup);
        }
        List<Consumer<ReplicaGroup>> steps = List.of(
                this::completeWithoutFailedMembers,
                this::shrinkGroup,
                this::raiseWriteQuorum,
                this::replaceMembers,
                this::growUndersizedGroup,
                this::growToZonedQuorums,
                this::moveReplica);
        for (Consumer<ReplicaGroup> step : steps) {
            for (ReplicaGroup group : groups) {
                if (!changedGroupIds.contains(group.getId())) {
                    step.accept(group);
                }
            }
        }
        next.clearShrunkGroupIds();
        if (remainingNodeCount >= Quorums.ZONED.replicaCount()) {
            next.addAllShrunkGroupIds(shrunkGroupIds);
        } else {
            limitedGroupIds.addAll(shrunkGroupIds);
        }
        PlacementChanges.markDefaultSize(
                next,
                group -> limitedGroupIds.contains(group.getId()) || GroupRedundancy.hasDefaultSize(unchanged, group));
        if (mayEndRebalance
                && !policy.hasReturningZone()
                && changedGroupIds.isEmpty()
                && groups.stream().allMatch(policy::isStable)) {
            next.setRebalancing(false);
        }
        // A change starts only in a later epoch, and its group relies on the earlier members until then.
        if (changedGroupIds.isEmpty()) {
            PlacementChanges.removeDecommissionedNode(next);
        }
        return Optional.of(next.build()).filter(planned -> !planned.equals(unchanged));
    }

    /** A change that waits for a node or for disk space must not delay the others. */
    private boolean isCopying(ReplicaGroup group) {
        return group.hasChange()
                && group.getChange().getSourcesList().stream()
                                .filter(health::isReachable)
                                .count()
                        >= group.getChange().getSourceQuorum()
                && group.getReplicasList().stream().filter(health::isReachable).count() >= group.getWriteQuorum()
                && group.getReplicasList().stream()
                        .filter(nodeId -> GroupChanges.isJoining(group, nodeId) && !policy.hasFailed(nodeId))
                        .allMatch(nodeId -> health.isReachable(nodeId)
                                && !health.fullNodeIds().contains(nodeId));
    }

    /** Superseding the change instead would discard its leaving sources, and the progress of its other joining members. */
    private void completeWithoutFailedMembers(ReplicaGroup group) {
        Predicate<String> hasCopied = nodeId -> health.hasCopied(nodeId, group);
        if (group.getReplicasList().stream().anyMatch(policy::hasFailed)
                && GroupChanges.canCompleteChange(group, hasCopied, policy::hasFailed)) {
            setGroup(group, GroupChanges.completeChange(group));
        }
    }

    private void setGroup(ReplicaGroup group, ReplicaGroup changed) {
        next.setGroups(topology.getState().getGroupsList().indexOf(group), changed);
        changedGroupIds.add(group.getId());
    }

    /** No write to an empty group is confirmed, so it needs no copy. It could not start without the members that it replaces. */
    private void redefineEmptyGroup(ReplicaGroup group) {
        List<String> leavingIds =
                listMembers(group, nodeId -> policy.hasFailed(nodeId) || topology.isDecommissioning(nodeId));
        selectMembers(group, leavingIds).ifPresent(replicaIds -> {
            Quorums quorums = selectQuorums(group, replicaIds.size());
            setGroup(
                    group,
                    group.toBuilder()
                            .setEpoch(Math.max(next.getEpoch(), group.getEpoch() + 1))
                            .clearReplicas()
                            .addAllReplicas(replicaIds)
                            .setWriteQuorum(quorums.writeQuorum())
                            .setReadQuorum(quorums.readQuorum())
                            .clearChange()
                            .build());
            recordReduction(group, quorums);
        });
    }

    private boolean hasFailedJoiningMember(ReplicaGroup group) {
        return group.getReplicasList().stream()
                .anyMatch(nodeId -> GroupChanges.isJoining(group, nodeId) && policy.hasFailed(nodeId));
    }

    /** Restores a spare member for writes after a zone's loss. The survivors copy only their differences, so no limit applies. */
    private void shrinkGroup(ReplicaGroup group) {
        List<String> survivorIds = listMembers(group, nodeId -> !policy.isLostWithZone(nodeId));
        if (Quorums.fromGroup(group).equals(Quorums.ZONED)
                && survivorIds.size() >= MIN_SHRUNK_REPLICA_COUNT
                && survivorIds.size() <= Quorums.ZONED.writeQuorum()
                && tryStartChange(group, survivorIds, Quorums.getDefault(survivorIds.size()))) {
            shrunkGroupIds.add(group.getId());
        }
    }

    /** With W = 1, each member may have the only copy of a row, so none can leave before the group has a second copy. */
    private void raiseWriteQuorum(ReplicaGroup group) {
        if (group.getWriteQuorum() > 1
                || group.getReplicasList().stream().noneMatch(topology::isDecommissioning)
                || !canStartOptionalChange(group)) {
            return;
        }
        List<String> replicaIds = new ArrayList<>(group.getReplicasList());
        if (replicaIds.size() == 1) {
            scheduler.selectDestination(group, replicaIds, List.of()).ifPresent(replicaIds::add);
        }
        if (replicaIds.size() > 1) {
            tryStartChange(group, replicaIds, Quorums.createMajority(replicaIds.size()));
        }
    }

    private void replaceMembers(ReplicaGroup group) {
        List<String> leavingIds = selectLeavingMembers(group);
        if (leavingIds.isEmpty()
                || !scheduler.canCopyFrom(listMembers(group, nodeId -> !leavingIds.contains(nodeId)))) {
            return;
        }
        selectMembers(group, leavingIds).ifPresent(replicaIds -> {
            Quorums quorums = selectQuorums(group, replicaIds.size());
            if (tryStartChange(group, replicaIds, quorums)) {
                recordReduction(group, quorums);
            }
        });
    }

    /** Returns the members of {@code group} with other nodes in place of {@code leavingIds}, unless none of those can leave now. */
    private Optional<List<String>> selectMembers(ReplicaGroup group, List<String> leavingIds) {
        List<String> replicaIds = new ArrayList<>(listMembers(group, nodeId -> !leavingIds.contains(nodeId)));
        int replicaCount = Math.clamp(remainingNodeCount, replicaIds.size(), group.getReplicasCount());
        List<String> excludedIds = new ArrayList<>(group.getReplicasList());
        while (replicaIds.size() < replicaCount && scheduler.hasCandidate(group, excludedIds)) {
            Optional<String> destinationId = scheduler.selectDestination(group, replicaIds, excludedIds);
            if (destinationId.isEmpty()) {
                return Optional.empty();
            }
            replicaIds.add(destinationId.get());
            excludedIds.add(destinationId.get());
        }
        // Members for which no destination exists stay.
        leavingIds.stream()
                .sorted(Comparator.comparing(topology::isDecommissioning))
                .limit(replicaCount - replicaIds.size())
                .forEach(replicaIds::add);
        return replicaIds.containsAll(leavingIds) ? Optional.empty() : Optional.of(replicaIds);
    }

    private static Quorums selectQuorums(ReplicaGroup group, int replicaCount) {
        return replicaCount == group.getReplicasCount()
                ? Quorums.fromGroup(group)
                : Quorums.createMajority(replicaCount);
    }

    private void recordReduction(ReplicaGroup group, Quorums quorums) {
        if (quorums.replicaCount() < group.getReplicasCount()) {
            limitedGroupIds.add(group.getId());
        }
    }

    private List<String> selectLeavingMembers(ReplicaGroup group) {
        List<String> failedIds = listMembers(group, policy::hasFailed);
        if (group.hasChange()) {
            // A later change cannot count the rows of an unfinished copy, so only a stalled change is superseded.
            boolean hasSpareSource = health.countServingMembers(group) > GroupChanges.getSourceQuorum(group);
            List<String> blockingIds = listMembers(
                    group,
                    nodeId -> GroupChanges.isJoining(group, nodeId)
                            && health.isReachable(nodeId)
                            && !health.hasCopied(nodeId, group)
                            && (health.fullNodeIds().contains(nodeId)
                                    || (hasSpareSource && topology.isDecommissioning(nodeId))));
            return !blockingIds.isEmpty() || (hasFailedJoiningMember(group) && !canFinishWithoutFailedMembers(group))
                    ? Stream.concat(failedIds.stream(), blockingIds.stream()).toList()
                    : List.of();
        }
        if (!failedIds.isEmpty()) {
            return failedIds;
        }
        // A reachable member leaves alone, and only while all others serve.
        return listMembers(group, topology::isDecommissioning).stream()
                .filter(leavingId -> group.getReplicasList().stream()
                        .allMatch(nodeId -> nodeId.equals(leavingId) || health.isServing(nodeId, group)))
                .limit(1)
                .toList();
    }

    private boolean canFinishWithoutFailedMembers(ReplicaGroup group) {
        return listMembers(
                                group,
                                nodeId -> health.isReachable(nodeId)
                                        && !health.fullNodeIds().contains(nodeId))
                        .size()
                >= group.getWriteQuorum();
    }

    /**
     * Grows a group that a decommission has reduced. Unlike {@link GroupAdoption}, it needs no new station. Before cluster
     * version 7 nothing records a reduction, so the group must lack exactly one of the nodes.
     */
    private void growUndersizedGroup(ReplicaGroup group) {
        int replicaCount = group.getReplicasCount() + 1;
        boolean isReduced = GroupRedundancy.hasDefaultSize(next, group)
                || (next.getClusterVersion() < ProtocolVersions.V0_6
                        && group.getEpoch() > 0
                        && replicaCount == remainingNodeCount
                        && Quorums.fromGroup(group).equals(Quorums.getDefault(group.getReplicasCount())));
        if (isReduced
                && replicaCount <= Math.min(remainingNodeCount, Quorums.DEFAULT_REPLICA_COUNT)
                && canStartOptionalChange(group)) {
            scheduler
                    .selectDestination(group, group.getReplicasList(), List.of())
                    .ifPresent(destinationId -> tryStartChange(
                            group,
                            Stream.concat(group.getReplicasList().stream(), Stream.of(destinationId))
                                    .toList(),
                            Quorums.getDefault(replicaCount)));
        }
    }

    /** Gives the quorums for zones to a group that has shrunk, or during a rebalance to one from before the cluster had zones. */
    private void growToZonedQuorums(ReplicaGroup group) {
        boolean isShrunk = shrunkGroupIds.contains(group.getId());
        boolean adoptsZones = defaultQuorums.equals(Quorums.ZONED)
                && (GroupRedundancy.hasDefaultSize(next, group)
                        ? group.getReplicasCount() >= Quorums.DEFAULT_REPLICA_COUNT
                                && group.getReplicasCount() < Quorums.ZONED.replicaCount()
                        : next.getRebalancing()
                                && Quorums.fromGroup(group).equals(Quorums.getDefault(Quorums.DEFAULT_REPLICA_COUNT)));
        if (!(isShrunk || adoptsZones) || policy.hasReturningZone() || !canStartOptionalChange(group)) {
            return;
        }
        List<String> replicaIds = new ArrayList<>(group.getReplicasList());
        while (replicaIds.size() < Quorums.ZONED.replicaCount()) {
            Optional<String> destinationId = scheduler.selectDestination(group, replicaIds, List.of());
            if (destinationId.isEmpty()) {
                return;
            }
            replicaIds.add(destinationId.get());
        }
        if (!(exceedsZoneLimit(replicaIds) && policy.awaitsZone())
                && tryStartChange(group, replicaIds, Quorums.ZONED)) {
            shrunkGroupIds.remove(group.getId());
        }
    }

    /** Each move lowers the group's overlap, or keeps it and evens out two nodes' load, so a rebalance terminates. */
    private void moveReplica(ReplicaGroup group) {
        boolean restoresZones = topology.getRepairAfter().isPositive()
                && Quorums.fromGroup(group).equals(Quorums.ZONED)
                && exceedsZoneLimit(group.getReplicasList());
        if (!(restoresZones || next.getRebalancing()) || policy.hasReturningZone() || !canStartOptionalChange(group)) {
            return;
        }
        planMove(group, group.getReplicasList())
                // A returned zone gets both of its members in one change. Four sources stay, of which a sweep needs
                // three.
                .map(replicaIds -> restoresZones && exceedsZoneLimit(replicaIds)
                        ? planMove(group, replicaIds).orElse(replicaIds)
                        : replicaIds)
                .ifPresent(replicaIds -> tryStartChange(group, replicaIds, Quorums.fromGroup(group)));
    }

    /** Returns {@code memberIds} with a better node in place of one present member of {@code group}, if there is one. */
    private Optional<List<String>> planMove(ReplicaGroup group, List<String> memberIds) {
        Function<String, List<String>> listPeers = memberId ->
                memberIds.stream().filter(nodeId -> !nodeId.equals(memberId)).toList();
        Function<String, DomainOverlap> getOverlap =
                nodeId -> scheduler.computeOverlap(nodeId, listPeers.apply(nodeId));
        List<String> leavingIds = listMembers(group, memberIds::contains).stream()
                .sorted(Comparator.comparing(getOverlap)
                        .thenComparingInt(scheduler::getStationCount)
                        .reversed())
                .toList();
        for (String leavingId : leavingIds) {
            List<String> replicaIds = new ArrayList<>(listPeers.apply(leavingId));
            DomainOverlap oldOverlap = getOverlap.apply(leavingId);
            // While a zone is down, every group gets here in every round, and a search of all nodes would find nothing.
            if (!next.getRebalancing() && !scheduler.hasSparserZone(replicaIds, oldOverlap.sameZoneCount())) {
                continue;
            }
            String destinationId = scheduler
                    .selectDestination(group, replicaIds, group.getReplicasList())
                    .orElse(null);
            if (destinationId == null) {
                continue;
            }
            DomainOverlap newOverlap = scheduler.computeOverlap(destinationId, replicaIds);
            boolean evensLoad = scheduler.getStationCount(destinationId) + group.getStationsCount()
                    < scheduler.getStationCount(leavingId);
            boolean isImprovement = next.getRebalancing()
                    ? newOverlap.compareTo(oldOverlap) < 0 || (newOverlap.equals(oldOverlap) && evensLoad)
                    : newOverlap.sameZoneCount() < oldOverlap.sameZoneCount();
            if (isImprovement) {
                replicaIds.add(destinationId);
                return Optional.of(replicaIds);
            }
        }
        return Optional.empty();
    }

    private boolean canStartOptionalChange(ReplicaGroup group) {
        return !group.hasChange()
                && health.countServingMembers(group) == group.getReplicasCount()
                && scheduler.canCopyFrom(group.getReplicasList());
    }

    private boolean exceedsZoneLimit(List<String> replicaIds) {
        return replicaIds.stream()
                .anyMatch(nodeId ->
                        scheduler.computeOverlap(nodeId, replicaIds).sameZoneCount() > Quorums.MAX_REPLICAS_PER_ZONE);
    }

    /** Starts no change unless the serving members that stay hold every confirmed row, and can answer sweeps during the copy. */
    private boolean tryStartChange(ReplicaGroup group, List<String> replicaIds, Quorums quorums) {
        ReplicaGroup base = GroupChanges.addCopiedSources(
                group,
                nodeId -> FeatureGate.V0_6.isOpen(topology.getState())
                        && replicaIds.contains(nodeId)
                        && health.hasCopied(nodeId, group));
        long servingCount = listMembers(group, nodeId -> replicaIds.contains(nodeId) && health.isServing(nodeId, base))
                .size();
        if (servingCount < GroupChanges.getMinReadQuorum(group, quorums)
                || replicaIds.stream().filter(health::isReachable).count() < quorums.writeQuorum()) {
            return false;
        }
        setGroup(group, base);
        GroupChanges.startChange(
                next,
                ReconfigureGroup.newBuilder()
                        .setGroupId(group.getId())
                        .setBaseGroupEpoch(group.getEpoch())
                        .setConfiguration(GroupConfiguration.newBuilder()
                                .addAllReplicas(replicaIds)
                                // A group of an earlier release can have W=1, which no change may keep.
                                .setWriteQuorum(quorums.confirmsSingleCopy() ? 2 : quorums.writeQuorum())
                                .setReadQuorum(quorums.readQuorum()))
                        .build());
        scheduler.recordNewChange(
                group, next.getGroups(topology.getState().getGroupsList().indexOf(group)));
        return true;
    }

    private static List<String> listMembers(ReplicaGroup group, Predicate<String> condition) {
        return group.getReplicasList().stream().filter(condition).toList();
    }
}
