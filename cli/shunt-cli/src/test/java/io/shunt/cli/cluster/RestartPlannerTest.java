package io.shunt.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.node.config.Address;
import io.shunt.node.config.ClusterSpec;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeStatus;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestartPlannerTest {
    private final FleetStatus.Builder status = FleetStatus.newBuilder().setCatalogLeader("catalog-0");
    private List<ReplicaGroup> groups;

    @Test
    void restarts805NodesInOneBatchForEachRackWithTheLeaderLast() {
        createFleet(new ClusterSpec().setNodeCounts(400, 300, 50, 50, 5).setRackCount(20), 0.6);

        List<List<String>> batches = planBatches();

        assertThat(batches).hasSize(20);
        assertThat(batches.stream().flatMap(List::stream)).hasSize(805).doesNotHaveDuplicates();
        assertThat(batches.getLast()).contains("catalog-0");
    }

    @Test
    void waitsForAStartingNodeInsteadOfRecommendingAnOutage() {
        createFleet(new ClusterSpec().setNodeCounts(4, 2, 0, 2, 3), 0);
        NodeStatus.Builder starting = status.getNodesBuilderList().stream()
                .filter(node -> node.getId().equals("coordinator-0"))
                .findFirst()
                .orElseThrow();
        Set<String> nodeIds = Set.of("coordinator-1", "rule-0");
        assertThat(new RestartPlanner(status.build(), groups, 0.25).listAwaitedNodeIds(nodeIds))
                .isEmpty();

        starting.setHealth(NodeStatus.Health.UNREACHABLE);
        assertThat(new RestartPlanner(status.build(), groups, 0.25).listAwaitedNodeIds(nodeIds))
                .containsExactly("coordinator-0");

        starting.setHealth(NodeStatus.Health.DRAINING);
        var planner = new RestartPlanner(status.build(), groups, 0.25);
        assertThat(planner.listAwaitedNodeIds(nodeIds)).isEmpty();
        assertThat(planner.describeRemedy(nodeIds)).endsWith("not drained: coordinator-0");
    }

    @Test
    void keepsQuorumsWithinOneRack() {
        createFleet(new ClusterSpec().setNodeCounts(18, 8, 0, 2, 5).setRackCount(1), 0);

        for (List<String> batch : planBatches()) {
            groups.forEach(group -> assertThat(batch)
                    .filteredOn(group.getReplicasList()::contains)
                    .hasSizeLessThan(2));
            assertThat(batch).filteredOn(id -> id.startsWith("catalog")).hasSizeLessThan(2);
            assertThat(batch).filteredOn(id -> id.startsWith("coordinator")).hasSizeLessThan(2);
        }
    }

    @ParameterizedTest
    @CsvSource({"0.1, 5", "0.7, 2", "0.95, 1"})
    void restartsFewerWorkersUnderLoad(double load, int expectedCount) {
        createFleet(new ClusterSpec().setNodeCounts(4, 20, 0, 2, 3).setRackCount(1), load);

        assertThat(planBatches().getFirst())
                .filteredOn(id -> id.startsWith("rule"))
                .hasSize(expectedCount);
    }

    @Test
    void countsNodesThatAreAlreadyUnavailable() {
        createFleet(new ClusterSpec().setNodeCounts(4, 2, 0, 2, 3), 0);
        getNode("intake-0").setHealth(NodeStatus.Health.UNREACHABLE);
        getNode("catalog-1").setUnreadyReason("catching up");
        getNode("rule-0").setHealth(NodeStatus.Health.DRAINING);

        RestartPlanner planner = createPlanner();

        assertThat(planner.findOutage("intake-1")).hasValue("the quorum of replica group 0");
        assertThat(planner.findOutage("catalog-2")).hasValue("the catalog's majority");
        assertThat(planner.findOutage("rule-1")).hasValue("the last rule or mixed worker");
        assertThat(List.of("intake-0", "catalog-1", "rule-0", "coordinator-0"))
                .allMatch(id -> planner.findOutage(id).isEmpty());
        assertThat(planBatches()).contains(List.of("intake-1"), List.of("catalog-2"), List.of("rule-1"));
    }

    @Test
    void keepsTheLastWorkerThatCanScore() {
        createFleet(new ClusterSpec().setNodeCounts(4, 2, 0, 2, 3), 0);
        List.of("intake-0", "intake-1", "intake-2", "intake-3", "rule-0", "rule-1")
                .forEach(id -> getNode(id).setScorerDigest("1").setCannotScore(!id.equals("rule-0")));

        assertThat(createPlanner().findOutage("rule-0")).hasValue("the last worker that can score");
        assertThat(createPlanner().findOutage("rule-1")).isEmpty();
    }

    /** Of twelve nodes outside the catalog, seven are needed. */
    @ParameterizedTest
    @CsvSource({"3, 2, false", "4, 1, false", "5, 0, false", "6, 0, true"})
    void keepsTheMajorityOfTheNodesOutsideTheCatalog(int downCount, int spareCount, boolean isReplicaAnOutage) {
        createFleet(new ClusterSpec().setNodeCounts(3, 7, 0, 2, 3).setRackCount(1), 0);
        for (int index = 0; index < downCount; index++) {
            getNode("rule-" + index).setHealth(NodeStatus.Health.UNREACHABLE);
        }

        RestartPlanner planner = createPlanner();

        assertThat(planner.planBatches(Set.of("intake-0", "rule-6", "coordinator-0"))
                        .getFirst())
                .hasSize(Math.max(1, spareCount));
        assertThat(planner.findOutage("coordinator-0").isPresent()).isEqualTo(spareCount == 0);
        assertThat(planner.findOutage("catalog-1").isPresent()).isEqualTo(isReplicaAnOutage);
    }

    private void createFleet(ClusterSpec spec, double load) {
        var port = new AtomicInteger();
        ClusterState topology = spec.createConfig("token", _ -> new Address("127.0.0.1", port.incrementAndGet()))
                .toClusterState();
        groups = topology.getGroupsList();
        for (Member member : topology.getMembersList()) {
            status.addNodesBuilder()
                    .setId(member.getId())
                    .setRole(member.getRole())
                    .setRack(member.getRack())
                    .setHealth(NodeStatus.Health.READY)
                    .setLoad(load);
        }
    }

    private NodeStatus.Builder getNode(String nodeId) {
        return status.getNodesBuilderList().stream()
                .filter(node -> node.getId().equals(nodeId))
                .findFirst()
                .orElseThrow();
    }

    private RestartPlanner createPlanner() {
        return new RestartPlanner(status.build(), groups, 0.25);
    }

    private List<List<String>> planBatches() {
        return createPlanner()
                .planBatches(
                        status.getNodesList().stream().map(NodeStatus::getId).collect(Collectors.toSet()));
    }
}
