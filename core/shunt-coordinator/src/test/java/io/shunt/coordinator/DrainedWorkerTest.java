package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.assertExactResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.ReadinessRequest;
import io.shunt.protocol.wire.Request;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DrainedWorkerTest {
    private static final List<EncodedScan> SCANS = TestCluster.createScans(8);
    private static final List<String> OTHER_JOIN_IDS = List.of("rule-1", "rule-2", "mixed-0");

    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());
    private int drainedJoinCount;

    @Test
    void drainedWorkerJoinsOnlyWhileNoOtherAnswers() {
        drainNodes(List.of("rule-0"));
        cluster.workers.get("rule-0").beforeJoining = _ -> drainedJoinCount++;
        assertQueriesSucceed();
        assertThat(drainedJoinCount).isZero();

        var partition = cluster.network.drop((_, receiverId, _) -> OTHER_JOIN_IDS.contains(receiverId));
        assertQueriesSucceed();

        partition.cancel();
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        drainedJoinCount = 0;
        assertQueriesSucceed();
        assertThat(drainedJoinCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"intake-0", "rule-0"})
    void drainedWorkerScoresWhileNoOtherHasTheScorers(String drainedId) {
        drainNodes(List.of(drainedId));
        cluster.workers.forEach((id, worker) -> worker.scorerByDigest.keySet().removeIf(_ -> !id.equals(drainedId)));

        assertQueriesSucceed();
    }

    @Test
    void coordinatorIsReadyWhileAllIntakeNodesAreDrained() {
        drainNodes(TestCluster.INTAKE_IDS);
        assertQueriesSucceed();

        long requestId = cluster.submit(
                Request.newBuilder()
                        .setAdmin(AdminRequest.newBuilder().setReadiness(ReadinessRequest.getDefaultInstance())),
                500);

        assertThat(cluster.await(requestId).getFailure().getMessage()).isEmpty();
    }

    /** The queries span several times the interval for which a coordinator remembers a fault. */
    private void assertQueriesSucceed() {
        for (int count = 0; count < 20; count++) {
            assertExactResult(cluster.await(cluster.screen(SCANS, 500)), SCANS, 1);
            assertExactResult(cluster.await(cluster.sweep(1_000)), SCANS, 1);
            cluster.scheduler.runFor(Duration.ofMillis(170));
        }
    }

    private void drainNodes(List<String> nodeIds) {
        ClusterState.Builder state = cluster.topology.getState().toBuilder().setEpoch(cluster.topology.getEpoch() + 1);
        state.getMembersBuilderList().forEach(member -> member.setDraining(nodeIds.contains(member.getId())));
        cluster.topology = new Topology(state.build());
        cluster.storeEverywhere(SCANS);
        cluster.await(cluster.screen(SCANS, 500));
    }
}
