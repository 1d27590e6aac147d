package io.shunt.catalog.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import io.shunt.protocol.wire.SetDraining;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.aggregator.ArgumentsAccessor;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementPlannerTest {
    private static final int REPAIR_AFTER_SECONDS = 60;
    private static final long GROUP_BYTES = 1_000;

    private final Map<String, Duration> downtimeByNodeId = new HashMap<>();
    private final Map<String, Long> spareBytesByNodeId = new HashMap<>();
    private final Set<String> copiedNodeIds = new HashSet<>();
    private final Set<String> fullNodeIds = new HashSet<>();
    private final Set<String> returnedNodeIds = new HashSet<>();
    private final Set<String> recoveringNodeIds = new HashSet<>();
    private ClusterState state = ClusterState.getDefaultInstance();

    @Test
    void replacesAMemberOnlyAfterTheRepairDelayAndKeepsTheRacksDistinct() {
        createCluster(8, 4, 1);
        setDowntime(REPAIR_AFTER_SECONDS - 1, 1);
        assertThat(planStep()).isFalse();

        setDowntime(REPAIR_AFTER_SECONDS, 1);
        planStep();

        assertThat(state.getGroups(0).getReplicasList())
                .containsExactly("intake-0", "intake-2", "intake-3", "intake-5");
    }

    @Test
    void replacesNoMemberWhileRepairIsOff() {
        createCluster(8, 4, 1);
        state = state.toBuilder().setRepairAfterMillis(0).build();
        setDowntime(100_000, 1);

        assertThat(planStep()).isFalse();
    }

    @Test
    void waitsLongerForADrainedNode() {
        createCluster(8, 4, 1);
        applyRequest(CatalogRequest.newBuilder()
                .setSetDraining(SetDraining.newBuilder().setNodeId("intake-1").setDraining(true)));
        setDowntime(600, 1);
        assertThat(planStep()).isFalse();

        setDowntime(REPAIR_AFTER_SECONDS + 900, 1);
        assertThat(planStep()).isTrue();
    }

    @Test
    void keepsMembersThatMayHaveTheOnlyCopyOfARow() {
        createCluster(8, 4, 1);
        decommissionNode(0);
        setDowntime(REPAIR_AFTER_SECONDS, 0, 1);
        recoveringNodeIds.add("intake-2");
        assertThat(planStep()).isFalse();

        recoveringNodeIds.clear();
        runToCompletion();
        assertThat(state.getGroups(0).getReplicasList())
                .containsExactly("intake-2", "intake-3", "intake-4", "intake-5");
    }

    @Test
    void limitsCopiesAndRepairsTheGroupWithTheFewestReplicasFirst() {
        createCluster(12, 4, 1);
        IntStream.range(12, 20)
                .forEach(index -> applyRequest(CatalogRequest.newBuilder().setAddMember(createNode(index, 4, 1))));
        startGroups();
        ReplicaGroup urgentGroup = state.getGroupsList().getLast();
        setDowntime(REPAIR_AFTER_SECONDS, 0, 4, 8, 12, 16, 19);

        planStep();

        List<ReplicaGroup> changingGroups =
                state.getGroupsList().stream().filter(ReplicaGroup::hasChange).toList();
        assertThat(changingGroups).hasSize(5).extracting(ReplicaGroup::getId).contains(urgentGroup.getId());
        assertThat(changingGroups.stream().flatMap(group -> listJoiningMembers(group).stream()))
                .doesNotHaveDuplicates();
        assertThat(planStep()).isFalse();
        runToCompletion();
        assertThat(listAllReplicas()).doesNotContainAnyElementsOf(downtimeByNodeId.keySet());
    }

    @Test
    void replacesAJoiningMemberThatFailsOrLacksSpace() {
        createCluster(16, 4, 1);
        setDowntime(REPAIR_AFTER_SECONDS, 0);
        planStep();
        assertThat(listJoiningMembers(state.getGroups(0))).containsExactly("intake-4");

        fullNodeIds.add("intake-4");
        planStep();
        assertThat(listJoiningMembers(state.getGroups(0))).containsExactly("intake-8");

        setDowntime(REPAIR_AFTER_SECONDS, 8);
        copiedNodeIds.addAll(List.of("intake-1", "intake-2", "intake-3"));
        planStep();
        assertThat(state.getGroups(0).hasChange()).isFalse();
        runToCompletion();
        assertThat(state.getGroups(0).getReplicasList())
                .containsExactly("intake-1", "intake-2", "intake-3", "intake-12");
    }

    @Test
    void keepsASpareSourceIfOneOfTwoJoiningMembersFails() {
        createCluster(16, 4, 1);
        setDowntime(REPAIR_AFTER_SECONDS, 0, 1);
        planStep();
        setDowntime(REPAIR_AFTER_SECONDS, 4);
        copiedNodeIds.addAll(List.of("intake-2", "intake-3"));
        planStep();
        assertThat(state.getGroups(0).getChange().getSourcesList()).hasSize(4).contains("intake-0", "intake-1");

        copiedNodeIds.add("intake-5");
        planStep();
        planStep();

        assertThat(state.getGroups(0).getChange().getSourcesList()).hasSize(4).contains("intake-5");
        assertThat(state.getGroups(0).getReplicasList()).doesNotContain("intake-4");
    }

    @Test
    void supersedesAChangeThatLacksAWriteQuorum() {
        createCluster(16, 4, 1);
        setDowntime(REPAIR_AFTER_SECONDS, 0, 1);
        planStep();
        setDowntime(REPAIR_AFTER_SECONDS, 4, 5);
        planStep();

        assertThat(listJoiningMembers(state.getGroups(0))).containsExactly("intake-8", "intake-9");
    }

    @Test
    void startsNoCopyOnADiskThatCannotHoldTheGroup() {
        createCluster(8, 4, 1);
        IntStream.range(4, 8).forEach(index -> spareBytesByNodeId.put("intake-" + index, GROUP_BYTES - 1));
        setDowntime(REPAIR_AFTER_SECONDS, 0);
        assertThat(planStep()).isFalse();

        spareBytesByNodeId.put("intake-6", GROUP_BYTES + 1);
        planStep();
        assertThat(listJoiningMembers(state.getGroups(0))).containsExactly("intake-6");
    }

    @Test
    void letsAChangeCompleteBeforeItReplacesAnotherMember() {
        createCluster(8, 4, 1);
        setDowntime(REPAIR_AFTER_SECONDS, 0);
        planStep();
        setDowntime(REPAIR_AFTER_SECONDS, 1);
        assertThat(planStep()).isFalse();

        runToCompletion();
        assertThat(listAllReplicas()).doesNotContain("intake-0", "intake-1");
    }

    @Test
    void keepsAFailedMemberIfNoOtherNodeExists() {
        createCluster(4, 4, 1);
        setDowntime(REPAIR_AFTER_SECONDS, 0);

        assertThat(planStep()).isFalse();
    }

    @Test
    void removesADecommissionedNodeOnlyAfterTheCopyAndKeepsItsStation() {
        createCluster(8, 4, 1);
        decommissionNode(0);
        planStep();
        assertThat(planStep()).isFalse();
        assertThat(new Topology(state).findMember("intake-0")).isNotNull();

        runToCompletion();

        assertThat(new Topology(state).findMember("intake-0")).isNull();
        assertThat(state.getDecommissioningNodeIdsList()).isEmpty();
        assertThat(state.getGroups(0).getStationsList()).contains("intake-0");
    }

    @Test
    void decommissionsDownToTwoNodes() {
        createCluster(4, 4, 1);
        decommissionNode(0);
        decommissionNode(1);
        assertThatThrownBy(() -> decommissionNode(2)).hasMessageContaining("expected at least 2");

        runToCompletion();

        assertThat(Quorums.fromGroup(state.getGroups(0))).isEqualTo(new Quorums(2, 2, 1));
        applyRequest(CatalogRequest.newBuilder().setAddMember(createNode(4, 4, 1)));
        assertThat(ReplicaPlacement.listUndersizedGroups(state.getGroupsList())).containsExactly(state.getGroups(0));
    }

    /** Sweeps skip an empty group. */
    @Test
    void nodeWithADecommissionedIdLeavesTheGroupOfItsStationIntactAndRestoresItsSize() {
        createCluster(4, 4, 1);
        CatalogRequest.Builder addition = CatalogRequest.newBuilder().setAddMember(createNode(4, 4, 1));
        applyRequest(addition);
        startGroups();
        decommissionNode(3);
        decommissionNode(4);
        runToCompletion();

        applyRequest(addition);
        runToCompletion();

        assertThat(state.getGroupsList())
                .extracting(ReplicaGroup::getReplicasCount)
                .containsExactly(4, 4);
        assertThat(state.getEmptyGroupIdsList()).isEmpty();
    }

    @Test
    void newStationAvoidsNodesThatARepairHasReplaced() {
        createCluster(8, 4, 1);
        setDowntime(REPAIR_AFTER_SECONDS, 1, 6);
        runToCompletion();

        applyRequest(CatalogRequest.newBuilder().setAddMember(createNode(8, 4, 1)));

        assertThat(state.getGroupsList()).hasSize(3);
        assertThat(listAllReplicas()).contains("intake-8").doesNotContain("intake-1", "intake-6");
    }

    @Test
    void rebalanceRestoresTheSpreadAndTheLoadAfterARackReturns() {
        createCluster(40, 4, 1);
        setDowntime(
                REPAIR_AFTER_SECONDS,
                IntStream.range(0, 10).map(index -> 4 * index).toArray());
        runToCompletion();
        downtimeByNodeId.clear();
        assertThat(planStep()).isFalse();
        assertThat(GroupRedundancy.countRackDependentGroups(new Topology(state)))
                .isEqualTo(10);

        applyRequest(CatalogRequest.newBuilder().setStartRebalance(true));
        runToCompletion();

        assertThat(state.getRebalancing()).isFalse();
        assertThat(GroupRedundancy.countRackDependentGroups(new Topology(state)))
                .isZero();
        assertThat(listAllReplicas()).hasSize(40).doesNotHaveDuplicates();
    }

    @Test
    void shrinksEveryGroupAtOnceAfterAZoneLossAndGrowsItWhenTheZoneReturns() {
        createCluster(42, 6, 3);
        state = state.toBuilder().setRepairAfterMillis(0).build();
        setZoneDowntime(2);
        assertThat(planStep()).isFalse();

        setZoneDowntime(3);
        planStep();
        assertThat(state.getGroupsList()).extracting(Quorums::fromGroup).containsOnly(new Quorums(4, 3, 2));
        runToCompletion();
        assertThat(GroupRedundancy.listUnderReplicatedGroups(new Topology(state), (_, _) -> true))
                .hasSize(7);

        downtimeByNodeId.clear();
        runToCompletion();
        assertSurvivesAnyZone();
    }

    @Test
    void growsWithinTwoZonesAfterTheRepairDelayAndMovesBackWhenTheZoneReturns() {
        createCluster(42, 6, 3);
        setZoneDowntime(REPAIR_AFTER_SECONDS);
        runToCompletion();
        assertThat(listAllReplicas()).hasSize(42).doesNotContainAnyElementsOf(downtimeByNodeId.keySet());
        assertThat(GroupRedundancy.countZoneDependentGroups(new Topology(state)))
                .isEqualTo(7);

        downtimeByNodeId.clear();
        runToCompletion();
        assertSurvivesAnyZone();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, REPAIR_AFTER_SECONDS})
    void waitsForAllNodesOfAReturningZoneAndThenChangesEveryGroupOnce(int downtimeSeconds) {
        createCluster(42, 6, 3);
        setZoneDowntime(downtimeSeconds);
        runToCompletion();

        returnZoneExceptIntake1();
        assertThat(planStep()).isFalse();

        downtimeByNodeId.clear();
        spareBytesByNodeId.put("intake-1", 0L);
        assertThat(planStep()).isFalse();

        spareBytesByNodeId.clear();
        planStep();
        completeChanges();
        assertSurvivesAnyZone();
    }

    @Test
    void usesAReturnedZoneWithoutANodeThatStaysDown() {
        createCluster(42, 6, 3);
        setZoneDowntime(REPAIR_AFTER_SECONDS);
        runToCompletion();
        returnZoneExceptIntake1();

        returnedNodeIds.clear();
        runToCompletion();

        assertSurvivesAnyZone();
    }

    @Test
    void replacesAFailedMemberWhileAZoneReturns() {
        createCluster(42, 6, 3);
        setZoneDowntime(REPAIR_AFTER_SECONDS);
        runToCompletion();
        returnZoneExceptIntake1();

        setDowntime(REPAIR_AFTER_SECONDS, 0);
        runToCompletion();

        assertThat(listAllReplicas()).doesNotContain("intake-0");
    }

    @Test
    void rebalanceAdoptsZones() {
        createCluster(24, 6, 1);
        IntStream.range(0, 6)
                .forEach(index -> applyRequest(CatalogRequest.newBuilder().setAddMember(createNode(index, 6, 3))));
        assertThat(planStep()).isFalse();

        applyRequest(CatalogRequest.newBuilder().setStartRebalance(true));
        runToCompletion();

        assertSurvivesAnyZone();
    }

    @Test
    void convergesAfterRandomFailuresAndDecommissions() {
        for (int seed = 0; seed < 100; seed++) {
            var random = new Random(seed);
            int nodeCount = random.nextInt(15, 30);
            createCluster(nodeCount, 6, seed % 2 == 0 ? 1 : 3);
            decommissionNode(random.nextInt(nodeCount));
            for (int step = 0; step < 30; step++) {
                switch (random.nextInt(6)) {
                    case 0 -> downtimeByNodeId.clear();
                    case 1 -> setZoneDowntime(random.nextInt(1, 2 * REPAIR_AFTER_SECONDS));
                    case 2, 3 -> setDowntime(REPAIR_AFTER_SECONDS, random.nextInt(nodeCount));
                    default -> completeChanges();
                }
                planStep();
            }
            downtimeByNodeId.clear();
            applyRequest(CatalogRequest.newBuilder().setStartRebalance(true));
            runToCompletion();

            var topology = new Topology(state);
            assertThat(state.getMembersList()).as("seed=%d", seed).hasSize(nodeCount - 1);
            assertThat(state.getGroupsList())
                    .as("seed=%d", seed)
                    .extracting(Quorums::fromGroup)
                    .containsOnly(Quorums.getDefault(state.getMembersList()));
            assertThat(GroupRedundancy.countRackDependentGroups(topology))
                    .as("seed=%d", seed)
                    .isZero();
            assertThat(GroupRedundancy.countZoneDependentGroups(topology))
                    .as("seed=%d", seed)
                    .isZero();
        }
    }

    @Test
    void zonedGroupShrinksToFiveMembersAndGrowsWhenTheNodeReturns() {
        createCluster(6, 6, 3);
        decommissionNode(0);
        runToCompletion();
        assertThat(state.getMembersList()).hasSize(5);
        assertThat(Quorums.fromGroup(state.getGroups(0))).isEqualTo(new Quorums(5, 3, 3));

        applyRequest(CatalogRequest.newBuilder().setAddMember(createNode(0, 6, 3)));
        assertThat(GroupRedundancy.listUnderReplicatedGroups(new Topology(state), (_, _) -> true))
                .hasSize(1);
        runToCompletion();

        assertSurvivesAnyZone();
    }

    @Test
    void newStationGetsTheDefaultQuorumsWhileTheLastGroupIsShrunk() {
        createCluster(6, 6, 3);
        state = state.toBuilder()
                .setGroups(
                        0,
                        state.getGroups(0).toBuilder()
                                .clearReplicas()
                                .addAllReplicas(List.of("intake-2", "intake-3", "intake-5"))
                                .setWriteQuorum(2)
                                .setReadQuorum(2))
                .addShrunkGroupIds(0)
                .build();

        applyRequest(CatalogRequest.newBuilder().setAddMember(createNode(6, 6, 3)));

        assertThat(Quorums.fromGroup(state.getGroups(1))).isEqualTo(Quorums.ZONED);
    }

    @Test
    void recordsNoReductionBeforeTheUpgradeIsFinalized() {
        createCluster(4, 4, 1);
        state = state.toBuilder().setClusterVersion(ProtocolVersions.V0_6 - 1).build();
        decommissionNode(0);
        runToCompletion();
        applyRequest(CatalogRequest.newBuilder().setAddMember(createNode(0, 4, 1)));
        runToCompletion();

        assertThat(state.getGroups(0).getReplicasList()).hasSize(4);
        assertThat(state.getDefaultSizeGroupIdsList()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"2,2,2, 2,2,2", "3,2,3, 3,2,3", "4,3,4, 4,3,4", "2,2,1, 2,2,1", "1,1,1, 2,2,1", "2,1,2, 2,2,1"})
    void decommissionsAMemberUnderAnyQuorums(ArgumentsAccessor values) {
        IntFunction<Quorums> getQuorums = index ->
                new Quorums(values.getInteger(index), values.getInteger(index + 1), values.getInteger(index + 2));
        createCluster(6, 6, 1);
        state = state.toBuilder()
                .clearGroups()
                .addAllGroups(ReplicaPlacement.createGroups(state.getMembersList(), getQuorums.apply(0)))
                .build();
        startGroups();

        decommissionNode(0);
        runToCompletion();

        assertThat(state.getMembersList()).hasSize(5);
        assertThat(Quorums.fromGroup(state.getGroups(0))).isEqualTo(getQuorums.apply(3));
    }

    @Test
    void keepsTheChosenQuorumsOfAMovedGroupThatLacksOneNode() {
        var quorums = new Quorums(3, 2, 2);
        createCluster(5, 5, 1);
        state = state.toBuilder()
                .clearGroups()
                .addAllGroups(ReplicaPlacement.createGroups(state.getMembersList(), quorums))
                .build();
        startGroups();

        decommissionNode(0);
        runToCompletion();

        assertThat(state.getGroupsList()).extracting(Quorums::fromGroup).containsOnly(quorums);
    }

    @Test
    void repairsAGroupWhoseTwoMembersFailDuringACopy() {
        createCluster(8, 4, 1);
        decommissionNode(0);
        planStep();
        setDowntime(REPAIR_AFTER_SECONDS, 2, 3);
        copiedNodeIds.add("intake-4");
        assertThat(planStep()).isFalse();

        copiedNodeIds.add("intake-1");
        planStep();
        planStep();

        assertThat(state.getGroups(0).getReplicasList())
                .contains("intake-1", "intake-4")
                .doesNotContain("intake-2", "intake-3");
    }

    @Test
    void repairsAGroupThatLosesOneOfTwoSourcesAndOneOfTwoJoiningMembers() {
        createCluster(16, 4, 1);
        setDowntime(REPAIR_AFTER_SECONDS, 0, 1);
        planStep();
        downtimeByNodeId.clear();
        setDowntime(REPAIR_AFTER_SECONDS, 2, 4);
        copiedNodeIds.addAll(List.of("intake-3", "intake-5"));

        ReplicaGroup stalled = state.getGroups(0);

        planStep();

        assertThat(state.getGroups(0)).isNotEqualTo(stalled);
        assertThat(state.getGroups(0).getChange().getSourcesList())
                .containsExactlyInAnyOrder("intake-2", "intake-3", "intake-5");
    }

    @Test
    void growsAGroupThatWasReducedBeforeTheUpgradeWasFinalized() {
        createCluster(4, 4, 1);
        state = state.toBuilder()
                .setClusterVersion(ProtocolVersions.RELEASE.minVersion())
                .build();
        for (int index = 2; index < 4; index++) {
            decommissionNode(index);
            runToCompletion();
        }
        assertThat(state.getGroups(0).getReplicasList()).hasSize(2);

        List.of(2, 3).forEach(index -> applyRequest(CatalogRequest.newBuilder().setAddMember(createNode(index, 4, 1))));
        assertThat(GroupRedundancy.listUnderReplicatedGroups(new Topology(state), (_, _) -> true))
                .hasSize(1);
        runToCompletion();

        assertThat(Quorums.fromGroup(state.getGroups(0))).isEqualTo(new Quorums(4, 3, 2));
    }

    @Test
    void replacesAJoiningMemberThatIsBeingDecommissioned() {
        createCluster(16, 4, 1);
        setDowntime(REPAIR_AFTER_SECONDS, 0);
        planStep();

        decommissionNode(4);
        planStep();

        assertThat(listJoiningMembers(state.getGroups(0))).containsExactly("intake-8");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void redefinesAnUnstartedGroupOnlyWhileItIsKnownToBeEmpty(boolean isEmpty) {
        createCluster(4, 4, 1);
        applyRequest(CatalogRequest.newBuilder().setAddMember(createNode(4, 4, 1)));
        decommissionNode(4);
        ClusterState base = state;
        planStep();
        ClusterState.Builder planned = PlannedChanges.deferChanges(base, state).toBuilder();

        state = PlannedChanges.startChanges(isEmpty ? planned : planned.clearEmptyGroupIds())
                .build();

        assertThat(listAllReplicas().contains("intake-4")).isNotEqualTo(isEmpty);
    }

    private void assertSurvivesAnyZone() {
        assertThat(state.getGroupsList()).extracting(Quorums::fromGroup).containsOnly(new Quorums(6, 4, 3));
        assertThat(GroupRedundancy.countZoneDependentGroups(new Topology(state)))
                .isZero();
        assertThat(state.getShrunkGroupIdsList()).isEmpty();
    }

    private void createCluster(int nodeCount, int rackCount, int zoneCount) {
        List<Member> members = IntStream.range(0, nodeCount)
                .mapToObj(index -> createNode(index, rackCount, zoneCount))
                .toList();
        state = ClusterState.newBuilder()
                .setEpoch(1)
                .setClusterVersion(ProtocolVersions.V0_6)
                .setRepairAfterMillis(REPAIR_AFTER_SECONDS * 1_000L)
                .addAllMembers(members)
                .addAllGroups(ReplicaPlacement.createGroups(members))
                .build();
        startGroups();
    }

    private static Member createNode(int index, int rackCount, int zoneCount) {
        return TestCluster.createMember("intake-" + index, NodeRole.INTAKE, index % rackCount).toBuilder()
                .setZone(index % rackCount % zoneCount)
                .build();
    }

    private void startGroups() {
        state = state.toBuilder()
                .clearEmptyGroupIds()
                .clearStartedGroupIds()
                .addAllStartedGroupIds(
                        state.getGroupsList().stream().map(ReplicaGroup::getId).toList())
                .build();
    }

    private void applyRequest(CatalogRequest.Builder request) {
        state = TopologyChanges.apply(state, request.build());
    }

    private void decommissionNode(int index) {
        applyRequest(CatalogRequest.newBuilder()
                .setSetDecommissioning(SetDecommissioning.newBuilder()
                        .setNodeId("intake-" + index)
                        .setDecommissioning(true)));
    }

    private void setDowntime(int seconds, int... nodeIndexes) {
        IntStream.of(nodeIndexes)
                .forEach(index -> downtimeByNodeId.put("intake-" + index, Duration.ofSeconds(seconds)));
    }

    private void setZoneDowntime(int seconds) {
        state.getMembersList().stream()
                .filter(node -> node.getZone() == 1)
                .forEach(node -> downtimeByNodeId.put(node.getId(), Duration.ofSeconds(seconds)));
    }

    private void returnZoneExceptIntake1() {
        returnedNodeIds.addAll(downtimeByNodeId.keySet());
        returnedNodeIds.remove("intake-1");
        downtimeByNodeId.keySet().removeAll(returnedNodeIds);
    }

    /** Returns whether the topology changed. */
    private boolean planStep() {
        Map<String, IntakeHealth> replyByNodeId = new HashMap<>();
        for (Member node : state.getMembersList()) {
            IntakeHealth.Builder reply = IntakeHealth.newBuilder()
                    .setIsReady(true)
                    .setSpareBytes(spareBytesByNodeId.getOrDefault(node.getId(), 100 * GROUP_BYTES));
            state.getStartedGroupIdsList().forEach(groupId -> reply.putBytesByReadyGroupId(groupId, GROUP_BYTES));
            if (copiedNodeIds.contains(node.getId())) {
                reply.addCopies(GroupCopyProgress.newBuilder()
                        .setGroupEpoch(state.getGroups(0).getEpoch())
                        .setIsComplete(true));
            }
            replyByNodeId.put(node.getId(), reply.build());
        }
        recoveringNodeIds.forEach(nodeId -> replyByNodeId.put(nodeId, IntakeHealth.getDefaultInstance()));
        replyByNodeId.keySet().removeAll(downtimeByNodeId.keySet());
        Optional<ClusterState> next = new PlacementPlanner(
                        new Topology(state),
                        new FleetHealth(
                                replyByNodeId, downtimeByNodeId, downtimeByNodeId, fullNodeIds, returnedNodeIds))
                .planNextTopology(/* mayEndRebalance= */ true);
        state = next.orElse(state);
        return next.isPresent();
    }

    private void completeChanges() {
        state = state.toBuilder()
                .clearGroups()
                .addAllGroups(state.getGroupsList().stream()
                        .map(group -> group.hasChange() ? GroupChanges.completeChange(group) : group)
                        .toList())
                .build();
    }

    private void runToCompletion() {
        completeChanges();
        for (int stepCount = 0; planStep(); stepCount++) {
            assertThat(stepCount).isLessThan(100);
            completeChanges();
        }
    }

    private List<String> listAllReplicas() {
        return state.getGroupsList().stream()
                .flatMap(group -> group.getReplicasList().stream())
                .toList();
    }

    private static List<String> listJoiningMembers(ReplicaGroup group) {
        return group.getReplicasList().stream()
                .filter(nodeId -> GroupChanges.isJoining(group, nodeId))
                .toList();
    }
}
