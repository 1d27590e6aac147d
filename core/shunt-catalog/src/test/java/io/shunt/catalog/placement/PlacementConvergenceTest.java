package io.shunt.catalog.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.catalog.TestCluster;
import io.shunt.catalog.TopologyChanges;
import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.GroupRedundancy;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.Quorums;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GroupCopyProgress;
import io.shunt.protocol.wire.IntakeHealth;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.SetDecommissioning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs the planner on generated histories, against a model of the intake nodes and of the holders of each confirmed row. */
class PlacementConvergenceTest {
    private static final Duration REPAIR_AFTER = Duration.ofSeconds(60);

    @Test
    void reachesFullGroupsAndKeepsEveryRowReadable() {
        for (int seed = 0; seed < Integer.getInteger("placement.seeds", 150); seed++) {
            var fleet = new Fleet(new Random(seed));
            try {
                fleet.runHistory();
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("seed=%d, %s".formatted(seed, fleet.describeState()), failure);
            }
        }
    }

    private record Row(int groupId, Set<String> holderIds) {}

    private static final class Fleet {
        private final Random random;
        private final int zoneCount;
        private final Set<String> deadIds = new HashSet<>();
        private final Set<String> failingDiskIds = new HashSet<>();
        private final List<Row> rows = new ArrayList<>();

        /** The members that have finished their copy, by the group's id and epoch. */
        private final Map<List<Long>, Set<String>> copiedIdsByEpoch = new HashMap<>();

        private ClusterState state;

        Fleet(Random random) {
            this.random = random;
            zoneCount = random.nextBoolean() ? 1 : 3;
            List<Member> members = IntStream.range(0, random.nextInt(2, 10))
                    .mapToObj(this::createNode)
                    .toList();
            List<ReplicaGroup> groups = ReplicaPlacement.createGroups(members);
            state = ClusterState.newBuilder()
                    .setEpoch(1)
                    .setClusterVersion(ProtocolVersions.V0_6)
                    .setRepairAfterMillis(REPAIR_AFTER.toMillis())
                    .addAllMembers(members)
                    .addAllGroups(groups)
                    .addAllStartedGroupIds(
                            groups.stream().map(ReplicaGroup::getId).toList())
                    .build();
        }

        void runHistory() {
            for (int step = 0; step < 40; step++) {
                applyEvent(createNode(random.nextInt(12)));
                for (int count = random.nextInt(3); count > 0; count--) {
                    runRound(/* copyProbability= */ 0.5);
                }
            }
            // The operator adds two nodes, and decommissions those that are broken.
            List.of(12, 13)
                    .forEach(index -> applyRequest(CatalogRequest.newBuilder().setAddMember(createNode(index))));
            state.getMembersList().stream()
                    .map(Member::getId)
                    .filter(nodeId -> !canWrite(nodeId))
                    .forEach(nodeId -> setDecommissioning(nodeId, true));
            for (int roundCount = 0; runRound(/* copyProbability= */ 1); roundCount++) {
                assertThat(roundCount).isLessThan(200);
            }

            assertThat(state.getDecommissioningNodeIdsList()).isEmpty();
            assertThat(state.getEmptyGroupIdsList()).isEmpty();
            assertThat(GroupRedundancy.listUnderReplicatedGroups(new Topology(state), (nodeId, _) -> canWrite(nodeId)))
                    .isEmpty();
        }

        private void applyEvent(Member node) {
            var topology = new Topology(state);
            String nodeId = node.getId();
            if (topology.findMember(nodeId) == null) {
                deadIds.remove(nodeId);
                failingDiskIds.remove(nodeId);
                applyRequest(CatalogRequest.newBuilder().setAddMember(node));
                return;
            }
            switch (random.nextInt(5)) {
                case 0 -> {
                    if (state.getGroupsList().stream().allMatch(group -> survivesWithout(group, nodeId))) {
                        deadIds.add(nodeId);
                    }
                }
                case 1 -> {
                    if (state.getGroupsList().stream()
                            .noneMatch(group ->
                                    GroupChanges.listCompleteMembers(group).contains(nodeId)
                                            || getCopiedIds(group).contains(nodeId))) {
                        failingDiskIds.add(nodeId);
                    }
                }
                case 2 -> {
                    if (topology.listRemainingIntakeNodes().size() > 2) {
                        setDecommissioning(nodeId, true);
                    }
                }
                case 3 -> setDecommissioning(nodeId, false);
                default -> deadIds.remove(nodeId);
            }
        }

        private boolean survivesWithout(ReplicaGroup group, String nodeId) {
            return isEmpty(group)
                    || GroupChanges.listCompleteMembers(group).stream()
                                    .filter(memberId -> !memberId.equals(nodeId) && canWrite(memberId))
                                    .count()
                            >= Math.max(group.getReadQuorum(), GroupChanges.getSourceQuorum(group));
        }

        /** Returns whether the topology changed. */
        private boolean runRound(double copyProbability) {
            ClusterState previous = state;
            for (ReplicaGroup group : previous.getGroupsList()) {
                storeRow(group);
                copyRows(group, copyProbability);
            }
            adoptGroups();
            ClusterState base = state;
            state = new PlacementPlanner(new Topology(base), describeHealth())
                    .planNextTopology(/* mayEndRebalance= */ true)
                    .map(next -> PlannedChanges.startChanges(PlannedChanges.deferChanges(base, next).toBuilder())
                            .build())
                    .orElse(base);
            state.getGroupsList().forEach(this::checkGroup);
            return !state.equals(previous);
        }

        private void storeRow(ReplicaGroup group) {
            List<String> writerIds = new ArrayList<>(
                    group.getReplicasList().stream().filter(this::canWrite).toList());
            if (!isEmpty(group) && writerIds.size() >= group.getWriteQuorum()) {
                Collections.shuffle(writerIds, random);
                rows.add(new Row(group.getId(), new HashSet<>(writerIds.subList(0, group.getWriteQuorum()))));
            }
        }

        private void copyRows(ReplicaGroup group, double copyProbability) {
            List<String> sourceIds = group.getChange().getSourcesList().stream()
                    .filter(nodeId -> !deadIds.contains(nodeId))
                    .limit(group.getChange().getSourceQuorum())
                    .toList();
            for (String nodeId : group.getReplicasList()) {
                if (group.hasChange()
                        && sourceIds.size() == group.getChange().getSourceQuorum()
                        && canWrite(nodeId)
                        && random.nextDouble() < copyProbability
                        && getCopiedIds(group).add(nodeId)) {
                    listRows(group).stream()
                            .filter(row -> !Collections.disjoint(row.holderIds(), sourceIds))
                            .forEach(row -> row.holderIds().add(nodeId));
                }
            }
        }

        /** Does what {@link GroupAdoption} does. */
        private void adoptGroups() {
            var topology = new Topology(state);
            ClusterState.Builder next =
                    state.toBuilder().setEpoch(state.getEpoch() + 1).clearEmptyGroupIds();
            for (int index = 0; index < state.getGroupsCount(); index++) {
                ReplicaGroup group = state.getGroups(index);
                long writerCount =
                        group.getReplicasList().stream().filter(this::canWrite).count();
                if (isEmpty(group)) {
                    if (writerCount >= group.getWriteQuorum()) {
                        next.addStartedGroupIds(group.getId());
                    } else {
                        next.addEmptyGroupIds(group.getId());
                    }
                } else if (GroupChanges.canCompleteChange(group, getCopiedIds(group)::contains, _ -> false)) {
                    next.setGroups(index, GroupChanges.completeChange(group));
                } else if (!group.hasChange()
                        && writerCount == group.getReplicasCount()
                        && GroupRedundancy.isUndersized(group, state.getGroupsList())) {
                    ReplicaPlacement.planGrowth(topology, group, this::canWrite)
                            .ifPresent(request -> GroupChanges.startChange(next, request));
                }
            }
            if (!next.clone().setEpoch(state.getEpoch()).build().equals(state)) {
                state = next.build();
            }
        }

        private void checkGroup(ReplicaGroup group) {
            List<String> readerIds = GroupChanges.listCompleteMembers(group);
            for (Row row : listRows(group)) {
                row.holderIds().retainAll(GroupChanges.listParticipants(group));
                assertThat(readerIds.stream()
                                .filter(nodeId -> !row.holderIds().contains(nodeId))
                                .count())
                        .as("members of group=%d without a row", group.getId())
                        .isLessThan(group.getReadQuorum());
            }
            var topology = new Topology(state);
            if (group.getReplicasCount()
                    < Math.min(
                            Quorums.DEFAULT_REPLICA_COUNT,
                            topology.listRemainingIntakeNodes().size())) {
                assertThat(GroupRedundancy.listUnderReplicatedGroups(topology, (_, _) -> true))
                        .as("under-replicated groups")
                        .contains(group);
            }
        }

        private FleetHealth describeHealth() {
            var topology = new Topology(state);
            Map<String, IntakeHealth> replyByNodeId = new HashMap<>();
            Map<String, Duration> downtimeByNodeId = new HashMap<>();
            for (Member node : state.getMembersList()) {
                IntakeHealth.Builder reply = IntakeHealth.newBuilder()
                        .setIsReady(!isEmpty(topology.requireGroup(node.getId())))
                        .setSpareBytes(1_000);
                for (ReplicaGroup group : state.getGroupsList()) {
                    if (!isEmpty(group)) {
                        reply.putBytesByReadyGroupId(group.getId(), 1);
                    }
                    reply.addCopies(GroupCopyProgress.newBuilder()
                            .setGroupId(group.getId())
                            .setGroupEpoch(group.getEpoch())
                            .setIsComplete(getCopiedIds(group).contains(node.getId())));
                }
                if (deadIds.contains(node.getId())) {
                    downtimeByNodeId.put(node.getId(), REPAIR_AFTER);
                } else {
                    replyByNodeId.put(node.getId(), reply.build());
                }
            }
            return new FleetHealth(replyByNodeId, downtimeByNodeId, downtimeByNodeId, failingDiskIds, Set.of());
        }

        private Set<String> getCopiedIds(ReplicaGroup group) {
            return copiedIdsByEpoch.computeIfAbsent(
                    List.of((long) group.getId(), group.getEpoch()), _ -> new HashSet<>());
        }

        private List<Row> listRows(ReplicaGroup group) {
            return rows.stream().filter(row -> row.groupId() == group.getId()).toList();
        }

        private boolean isEmpty(ReplicaGroup group) {
            return state.getEmptyGroupIdsList().contains(group.getId());
        }

        private boolean canWrite(String nodeId) {
            return !deadIds.contains(nodeId) && !failingDiskIds.contains(nodeId);
        }

        private void setDecommissioning(String nodeId, boolean isDecommissioning) {
            applyRequest(CatalogRequest.newBuilder()
                    .setSetDecommissioning(
                            SetDecommissioning.newBuilder().setNodeId(nodeId).setDecommissioning(isDecommissioning)));
        }

        private void applyRequest(CatalogRequest.Builder request) {
            state = TopologyChanges.apply(state, request.build());
        }

        private Member createNode(int index) {
            return TestCluster.createMember("intake-" + index, NodeRole.INTAKE, index % 6).toBuilder()
                    .setZone(index % 6 % zoneCount)
                    .build();
        }

        String describeState() {
            return "dead=%s, failing=%s, nodes=%s, state=%s"
                    .formatted(
                            deadIds,
                            failingDiskIds,
                            state.getMembersList().stream().map(Member::getId).toList(),
                            state.toBuilder().clearMembers().toString().replaceAll("\\s+", " "));
        }
    }
}
