package io.shunt.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.QueryResult;
import io.shunt.api.Scan;
import io.shunt.api.SweepRequest;
import io.shunt.client.ShuntClient;
import io.shunt.client.WireClient;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GroupConfiguration;
import io.shunt.protocol.wire.ReconfigureGroup;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.workload.Fault;
import io.shunt.workload.Node;
import io.shunt.workload.WorkloadParser;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One step of a group's change reaches only two catalog replicas, the coordinator and a write quorum of the new members. Those
 * nodes then stop, and the catalog is recovered from its third replica.
 */
class LostGroupChangeTest {
    private static final String WORKLOAD = """
            {"name": "lost-group-change", "seed": 1, "warmup_s": 0, "duration_s": 60,
             "cluster": {"intake": 12, "rule": 3, "mixed": 0, "coordinators": 1, "catalog": 3, "racks": 4,
                         "repair_after_s": 0, "cpu_limit": {"intake": 1, "rule": 1, "coordinator": 1}},
             "scans": {"rate_per_s": 12, "streams": 12},
             "rules": {"count": 10, "hit_rate": 0.3, "change_every_s": 100, "rules_per_change": 1},
             "cost": {"score_us": 10, "join_us": 10},
             "clients": {"count": 1},
             "queries": [{"class": "belt", "type": "screen", "scans_per_query": 1, "deadline_ms": 150}]}
            """;
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    private static final Instant FROM =
            Instant.ofEpochMilli(VirtualScheduler.START_EPOCH_MILLIS).minusSeconds(100);

    private final Simulation simulation = new Simulation(new Scenario(
            WorkloadParser.parse(WORKLOAD, Map.of()), "adaptive", Map.of(), /* checksInvariants= */ false));
    private final SimulatedCluster cluster = simulation.getCluster();
    private final ShuntClient client = cluster.startClient().api();

    /** The steps are the plan, the start and the completion. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void recoveredGroupServesEveryConfirmedScan(int lostStep) {
        simulation.finishLoad();
        ClusterState topology = simulation
                .await(callCatalog(CatalogRequest.newBuilder().setGetTopology(true)))
                .getTopology();
        ReplicaGroup group = topology.getGroups(0);
        String joiningId = topology.getGroups(1).getReplicas(0);
        String survivorId = "catalog-2".equals(cluster.findCatalogLeader()) ? "catalog-1" : "catalog-2";
        List<String> lostReplicaIds = Stream.of("catalog-0", "catalog-1", "catalog-2")
                .filter(id -> !id.equals(survivorId))
                .toList();
        List<String> informedIds = Stream.concat(
                        lostReplicaIds.stream(),
                        Stream.of("coordinator-0", group.getReplicas(0), group.getReplicas(1), joiningId))
                .toList();
        cluster.kill(getNode(survivorId));
        Cancellable fetchLoss = cluster.getNetwork()
                .drop((senderId, _, envelope) -> !informedIds.contains(senderId)
                        && envelope.getCatalog().getFetchTopology().getEpoch() >= topology.getEpoch() + lostStep);

        var _ = callCatalog(CatalogRequest.newBuilder()
                .setReconfigureGroup(ReconfigureGroup.newBuilder()
                        .setGroupId(group.getId())
                        .setConfiguration(GroupConfiguration.newBuilder()
                                .addAllReplicas(group.getReplicasList().subList(0, 3))
                                .addReplicas(joiningId)
                                .setWriteQuorum(3)
                                .setReadQuorum(2))));
        runForSeconds(1);
        simulation.await(client.store(List.of(createScan(group, 0)), TIMEOUT));
        runForSeconds(1);

        informedIds.forEach(id -> cluster.kill(getNode(id)));
        cluster.restart(getNode(survivorId), Fault.Disk.KEEP, 0);
        fetchLoss.cancel();
        runForSeconds(5);
        var recovery = new CompletableFuture<Boolean>();
        cluster.getMachine(survivorId).recoverCatalog(recovery::complete);
        assertThat(simulation.await(recovery)).isTrue();
        Stream.concat(lostReplicaIds.stream(), Stream.of("coordinator-0"))
                .forEach(id -> cluster.restart(getNode(id), Fault.Disk.EMPTY, 0));
        runForSeconds(10);
        CompletableFuture<QueryResult> sweepWithoutMembers = startSweep();
        runForSeconds(2);
        assertThat(sweepWithoutMembers.thenApply(QueryResult::rowCount).exceptionally(_ -> 1L))
                .as("the row count of a sweep that is not refused")
                .isCompletedWithValue(1L);

        Stream.of(group.getReplicas(0), group.getReplicas(1), joiningId)
                .forEach(id -> cluster.restart(getNode(id), Fault.Disk.KEEP, 0));
        cluster.awaitReady(Duration.ofSeconds(20));
        simulation.await(client.store(List.of(createScan(group, 1)), TIMEOUT));
        assertThat(simulation.await(startSweep()).rowCount()).isEqualTo(2);
    }

    private CompletableFuture<CatalogResponse> callCatalog(CatalogRequest.Builder request) {
        return WireClient.of(client).callCatalog(request.build(), TIMEOUT);
    }

    private static Scan createScan(ReplicaGroup group, int index) {
        return Scan.builder(group.getStations(0), "scan-" + index, FROM.plusMillis(index), "parcel")
                .build();
    }

    private CompletableFuture<QueryResult> startSweep() {
        return client.sweep(new SweepRequest(FROM, FROM.plusSeconds(1), null, null, true, TIMEOUT, false));
    }

    private Node getNode(String nodeId) {
        return cluster.getMachine(nodeId).getNode();
    }

    private void runForSeconds(int seconds) {
        simulation.getScheduler().runFor(Duration.ofSeconds(seconds));
    }
}
