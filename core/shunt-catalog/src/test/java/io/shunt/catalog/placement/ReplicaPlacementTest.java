package io.shunt.catalog.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.catalog.TestCluster;
import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.Quorums;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaPlacementTest {
    @ParameterizedTest
    @CsvSource({"1, 1, 1, 1", "2, 2, 2, 1", "3, 3, 2, 2", "4, 4, 3, 2", "400, 4, 3, 2"})
    void defaultQuorumsFollowNodeCount(int nodeCount, int replicaCount, int writeQuorum, int readQuorum) {
        assertThat(Quorums.getDefault(nodeCount)).isEqualTo(new Quorums(replicaCount, writeQuorum, readQuorum));
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 2", "6, 3", "7, 5", "10, 2", "12, 3", "40, 5", "41, 20", "400, 20"})
    void everyStationIsInOneGroupThatHasItsNodeAndSpansRacks(int nodeCount, int rackCount) {
        List<Member> members = createIntakeNodes(nodeCount, rackCount);
        Topology topology =
                new Topology(ClusterState.newBuilder().addAllMembers(members).build());

        List<ReplicaGroup> groups = ReplicaPlacement.createGroups(members);

        assertThat(groups.stream().flatMap(group -> group.getStationsList().stream()))
                .containsExactlyInAnyOrderElementsOf(
                        members.stream().map(Member::getId).toList());
        assertThat(groups).hasSize(Math.ceilDiv(nodeCount, 4)).allSatisfy(group -> {
            assertThat(group.getReplicasList())
                    .hasSize(Math.min(4, nodeCount))
                    .doesNotHaveDuplicates()
                    .containsAll(group.getStationsList());
            assertThat(group.getReplicasList().stream()
                            .map(id -> topology.findMember(id).getRack())
                            .distinct())
                    .hasSize(Math.min(4, rackCount));
        });
    }

    @Test
    void addedStationsKeepConfiguredQuorumsAndUseLeastLoadedNodes() {
        List<ReplicaGroup> groups = ReplicaPlacement.createGroups(createIntakeNodes(12, 12), new Quorums(3, 3, 1));

        groups = ReplicaPlacement.addGroups(createIntakeNodes(13, 12), groups);
        groups = ReplicaPlacement.addGroups(createIntakeNodes(14, 12), groups);

        assertThat(groups.get(4).getReplicasList()).containsExactly("intake-12", "intake-1", "intake-2");
        assertThat(groups.get(5).getReplicasList()).containsExactly("intake-13", "intake-12", "intake-3");
        assertThat(groups.get(5).getWriteQuorum()).isEqualTo(3);
    }

    @Test
    void refusesQuorumsThatDoNotIntersectOrFit() {
        assertThatThrownBy(() -> new Quorums(4, 2, 2)).hasMessageContaining("W + R > N");
        assertThatThrownBy(() -> ReplicaPlacement.createGroups(createIntakeNodes(3, 3), new Quorums(5, 3, 3)))
                .hasMessageContaining("N=5 exceeds");
    }

    @Test
    void addedStationsDoNotInheritAWriteQuorumOfOne() {
        List<ReplicaGroup> groups = ReplicaPlacement.createGroups(createIntakeNodes(2, 2), new Quorums(2, 1, 2));

        groups = ReplicaPlacement.addGroups(createIntakeNodes(3, 2), groups);

        assertThat(groups).extracting(ReplicaGroup::getWriteQuorum).containsExactly(1, 2);
    }

    @Test
    void firstStationHasFourReplicasAfterGrowthFromOneIntakeNodeToFour() {
        List<ReplicaGroup> groups = ReplicaPlacement.createGroups(createIntakeNodes(1, 4));
        for (int nodeCount = 2; nodeCount <= 4; nodeCount++) {
            List<Member> members = createIntakeNodes(nodeCount, 4);
            groups = new ArrayList<>(ReplicaPlacement.addGroups(members, groups));
            var topology = new Topology(ClusterState.newBuilder()
                    .addAllMembers(members)
                    .addAllGroups(groups)
                    .build());
            for (ReplicaGroup group : ReplicaPlacement.listUndersizedGroups(groups)) {
                ClusterState.Builder next = topology.getState().toBuilder();
                GroupChanges.startChange(
                        next,
                        ReplicaPlacement.planGrowth(topology, group, _ -> true).orElseThrow());
                groups.set(group.getId(), GroupChanges.completeChange(next.getGroups(group.getId())));
            }
        }

        assertThat(groups).hasSize(4).allSatisfy(group -> {
            assertThat(group.getReplicasList()).hasSize(4).doesNotHaveDuplicates();
            assertThat(List.of(group.getWriteQuorum(), group.getReadQuorum())).containsExactly(3, 2);
        });
    }

    @Test
    void growsNoGroupWithConfiguredQuorums() {
        List<ReplicaGroup> groups = ReplicaPlacement.createGroups(createIntakeNodes(6, 3), new Quorums(3, 2, 2));

        groups = ReplicaPlacement.addGroups(createIntakeNodes(7, 3), groups);

        assertThat(ReplicaPlacement.listUndersizedGroups(groups)).isEmpty();
    }

    private static List<Member> createIntakeNodes(int nodeCount, int rackCount) {
        return IntStream.range(0, nodeCount)
                .mapToObj(index -> TestCluster.createMember("intake-" + index, NodeRole.INTAKE, index % rackCount))
                .toList();
    }
}
