package io.shunt.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.ClusterStatus;
import io.shunt.api.ErrorCode;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.SweepRequest;
import io.shunt.client.ShuntClient;
import io.shunt.client.WireClient;
import io.shunt.protocol.GroupRedundancy;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.SetDraining;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.workload.Fault;
import io.shunt.workload.Node;
import io.shunt.workload.WorkloadParser;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repair, decommissioning and zones, with every component of the nodes. The repair delay is 5 s. */
class FleetRepairTest {
    private static final String WORKLOAD = """
            {"name": "placement", "seed": 1, "warmup_s": 0, "duration_s": 60,
             "cluster": {"intake": 12, "rule": 3, "mixed": 0, "coordinators": 3, "catalog": 3, "racks": 6, "zones": 1,
                         "repair_after_s": 5, "cpu_limit": {"intake": 1, "rule": 1, "coordinator": 1}},
             "scans": {"rate_per_s": 12, "streams": 12},
             "rules": {"count": 10, "hit_rate": 0.3, "change_every_s": 100, "rules_per_change": 1},
             "cost": {"score_us": 10, "join_us": 10},
             "clients": {"count": 1},
             "queries": [{"class": "belt", "type": "screen", "scans_per_query": 1, "deadline_ms": 150}]}
            """;
    private static final int STATION_COUNT = 12;
    private static final int ROW_COUNT = 60;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Instant FROM =
            Instant.ofEpochMilli(VirtualScheduler.START_EPOCH_MILLIS).minusSeconds(100);

    private Simulation simulation;
    private SimulatedCluster cluster;
    private ShuntClient client;

    @Test
    void keepsEveryScanWhileAllFirstMembersOfAGroupFailInTurn() {
        startCluster(1);
        for (String nodeId : readTopology().getGroups(0).getReplicasList()) {
            cluster.kill(getNode(nodeId));
            runForSeconds(1);
            assertThat(readStatus().underReplicatedGroups()).isOne();
            runForSeconds(7);
            assertThat(readStatus().underReplicatedGroups()).isZero();
        }

        assertThat(countRows()).isEqualTo(ROW_COUNT);
        storeScans(ROW_COUNT, 2 * ROW_COUNT);
        assertThat(countRows()).isEqualTo(2 * ROW_COUNT);
    }

    @Test
    void repairsWhileRequestsChangeTheTopologyWithoutPause() {
        startCluster(1);
        List<Long> requestEpochs = new ArrayList<>();
        IntStream.range(0, 3).forEach(index -> toggleDrainingRepeatedly("rule-" + index, true, requestEpochs));
        cluster.kill(getNode("intake-0"));

        runForSeconds(9);

        assertThat(readTopology().getGroups(0).getReplicasList()).doesNotContain("intake-0");
        assertThat(readTopology().getGroupsList()).noneMatch(ReplicaGroup::hasChange);
        assertThat(requestEpochs).hasSizeGreaterThan(50);
    }

    @Test
    void nextLeaderContinuesTheRepairDelay() {
        startCluster(1);
        simulation.await(client.getAdmin().changeSettings(Map.of("repair_after_s", "20"), false, TIMEOUT));
        cluster.kill(getNode("intake-0"));
        runForSeconds(15);
        cluster.kill(getNode(requireNonNull(cluster.findCatalogLeader())));
        runForSeconds(3);
        assertThat(readStatus().underReplicatedGroups()).isOne();

        runForSeconds(8);
        assertThat(readStatus().underReplicatedGroups()).isZero();
    }

    @Test
    void suspendsRepairWhileMostNodesAreDownAndThenRestartsItsDelay() {
        startCluster(1);
        List<Node> pausedNodes = Stream.of(0, 1, 2, 3, 4, 5, 8)
                .map(index -> getNode("intake-" + index))
                .toList();
        pausedNodes.forEach(node -> cluster.setPaused(node, true));
        runForSeconds(20);
        pausedNodes.stream().limit(6).forEach(node -> cluster.setPaused(node, false));
        runForSeconds(3);
        assertThat(readTopology().getGroupsList()).allMatch(group -> group.getEpoch() == 0);

        runForSeconds(6);
        assertThat(readStatus().underReplicatedGroups()).isZero();
    }

    @Test
    void copiesNothingForANodeThatOneCoordinatorStillReaches() {
        startCluster(1);
        cluster.getNetwork()
                .partition(
                        List.of("intake-0"),
                        List.of("catalog-0", "catalog-1", "catalog-2", "coordinator-0", "coordinator-1"));

        runForSeconds(20);

        assertThat(readTopology().getGroupsList()).allMatch(group -> group.getEpoch() == 0);
    }

    @Test
    void copiesNothingForARackThatAnswersEveryProbeLate() {
        startCluster(1);
        for (int round = 0; round < 8; round++) {
            List.of("intake-0", "intake-6").forEach(nodeId -> cluster.setPaused(getNode(nodeId), true));
            runForSeconds(3);
            List.of("intake-0", "intake-6").forEach(nodeId -> cluster.setPaused(getNode(nodeId), false));
            simulation.getScheduler().runFor(Duration.ofMillis(100));
        }

        assertThat(readTopology().getGroupsList()).allMatch(group -> group.getEpoch() == 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nextLeaderFinishesADecommission(boolean isNodeDead) {
        startCluster(1);
        simulation.await(client.getAdmin().changeSettings(Map.of("repair_after_s", "0"), false, TIMEOUT));
        if (isNodeDead) {
            cluster.kill(getNode("intake-0"));
        }

        simulation.await(client.getAdmin().decommissionNode("intake-0", TIMEOUT));
        cluster.kill(getNode(requireNonNull(cluster.findCatalogLeader())));
        runForSeconds(12);

        assertThat(readStatus().healthByNodeId()).doesNotContainKey("intake-0");
        assertThat(readStatus().underReplicatedGroups()).isZero();
        simulation.await(client.getAdmin().decommissionNode("intake-0", TIMEOUT));
        storeScans(ROW_COUNT, 2 * ROW_COUNT);
        assertThat(countRows()).isEqualTo(2 * ROW_COUNT);
    }

    @Test
    void resendStoresWhatItCanAndIsRefusedForGoodOnlyForExpiredScans() {
        startCluster(1);
        simulation.await(client.getAdmin().closeStation("intake-0", TIMEOUT));
        Map<Scan, ErrorCode> expectedCodeByScan = new LinkedHashMap<>();
        for (String station : List.of("intake-0", "intake-1", "unknown")) {
            for (int leadHours : new int[] {-2, 2, 30}) {
                boolean isPermanent = leadHours < 0 || (leadHours > 24 && station.equals("intake-1"));
                expectedCodeByScan.put(
                        Scan.builder(station, "1", FROM.plusSeconds(3_600L * leadHours), "other")
                                .build(),
                        isPermanent ? ErrorCode.OUTSIDE_RETENTION : ErrorCode.OUTCOME_UNKNOWN);
            }
        }

        expectedCodeByScan.forEach((refusedScan, expectedCode) -> {
            long rowCount = countRows();
            Scan validScan = Scan.builder("intake-2", "valid-" + rowCount, FROM, "parcel")
                    .build();

            assertThatThrownBy(() -> simulation.await(client.resend(List.of(refusedScan, validScan), TIMEOUT)))
                    .cause()
                    .hasFieldOrPropertyWithValue("code", expectedCode);
            assertThat(countRows()).isEqualTo(rowCount + 1);
        });
    }

    @Test
    void closedStationRefusesScansAndStaysInSweeps() {
        startCluster(1);
        // Without queries, a coordinator's last pin predates the closure.
        simulation.finishLoad();

        simulation.await(client.getAdmin().closeStation("intake-0", TIMEOUT));

        assertThatThrownBy(() -> storeScans(ROW_COUNT, ROW_COUNT + 1))
                .hasMessageContaining("station=\"intake-0\" is closed");
        assertThatThrownBy(() ->
                        simulation.await(client.screen(new ScreenRequest(List.of(createScan(ROW_COUNT)), TIMEOUT))))
                .hasMessageContaining("is closed");
        assertThat(countRows()).isEqualTo(ROW_COUNT);

        simulation.await(client.getAdmin().openStation("intake-0", TIMEOUT));
        storeScans(ROW_COUNT, ROW_COUNT + 1);
        assertThat(countRows()).isEqualTo(ROW_COUNT + 1);
    }

    @Test
    void shrinksWithinTenSecondsOfLosingTheLeadersZoneAndGrowsWhenItReturnsEmpty() {
        startCluster(3);
        simulation.await(client.getAdmin().changeSettings(Map.of("repair_after_s", "300"), false, TIMEOUT));
        int zone = getNode(requireNonNull(cluster.findCatalogLeader())).rack() % 3;
        List<Node> zoneNodes = cluster.getMachines().stream()
                .map(Machine::getNode)
                .filter(node -> node.rack() % 3 == zone)
                .toList();

        zoneNodes.forEach(node -> cluster.setPaused(node, true));
        runForSeconds(9);

        assertThat(readTopology().getGroupsList())
                .allMatch(group -> group.getReplicasCount() == 4 && !group.hasChange());
        storeScans(ROW_COUNT, 2 * ROW_COUNT);
        for (Node node : zoneNodes) {
            cluster.kill(node);
            cluster.restart(node, Fault.Disk.EMPTY, 0);
        }
        runForSeconds(20);
        assertThat(readStatus().underReplicatedGroups()).isZero();
        assertThat(GroupRedundancy.countZoneDependentGroups(new Topology(readTopology())))
                .isZero();
        assertThat(countRows()).isEqualTo(2 * ROW_COUNT);
    }

    private void toggleDrainingRepeatedly(String nodeId, boolean isDraining, List<Long> epochs) {
        CatalogRequest request = CatalogRequest.newBuilder()
                .setSetDraining(SetDraining.newBuilder().setNodeId(nodeId).setDraining(isDraining))
                .build();
        var _ = WireClient.of(client).callCatalog(request, TIMEOUT).thenAccept(response -> {
            epochs.add(response.getEpoch());
            toggleDrainingRepeatedly(nodeId, !isDraining, epochs);
        });
    }

    private void startCluster(int zoneCount) {
        simulation = new Simulation(new Scenario(
                WorkloadParser.parse(WORKLOAD, Map.of("cluster.zones", Integer.toString(zoneCount))),
                "adaptive",
                Map.of(),
                /* checksInvariants= */ false));
        cluster = simulation.getCluster();
        client = cluster.startClient().api();
        storeScans(0, ROW_COUNT);
    }

    private void storeScans(int fromIndex, int toIndex) {
        simulation.await(client.store(
                IntStream.range(fromIndex, toIndex)
                        .mapToObj(FleetRepairTest::createScan)
                        .toList(),
                TIMEOUT));
    }

    private static Scan createScan(int index) {
        return Scan.builder("intake-" + index % STATION_COUNT, "scan-" + index, FROM.plusMillis(index), "parcel")
                .build();
    }

    private long countRows() {
        return simulation
                .await(client.sweep(new SweepRequest(FROM, FROM.plusSeconds(1), null, null, true, TIMEOUT, false)))
                .rowCount();
    }

    private ClusterStatus readStatus() {
        return simulation.await(client.getAdmin().getStatus(TIMEOUT));
    }

    private ClusterState readTopology() {
        return simulation
                .await(WireClient.of(client)
                        .callCatalog(
                                CatalogRequest.newBuilder().setGetTopology(true).build(), TIMEOUT))
                .getTopology();
    }

    private Node getNode(String nodeId) {
        return cluster.getMachines().stream()
                .map(Machine::getNode)
                .filter(node -> node.id().equals(nodeId))
                .findFirst()
                .orElseThrow();
    }

    private void runForSeconds(int seconds) {
        simulation.getScheduler().runFor(Duration.ofSeconds(seconds));
    }
}
