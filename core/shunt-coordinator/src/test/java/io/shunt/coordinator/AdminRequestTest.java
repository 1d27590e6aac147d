package io.shunt.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Scorer;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.DiscoveryRequest;
import io.shunt.protocol.wire.MetricsRequest;
import io.shunt.protocol.wire.ReadinessRequest;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.StatusRequest;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.protocol.wire.TracesRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The authorization of requests that need no pin, and the readiness that a gateway reports. */
class AdminRequestTest {
    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());

    @ParameterizedTest
    @ValueSource(longs = {1, 5_000})
    void refusesMetricsToATokenThatWasRevokedDuringAPause(long deadlineMs) {
        changeTopology(ClusterState.Builder::clearTokens);
        cluster.hasTokenLease = false;

        assertThat(requestMetrics(deadlineMs).getFailure().getCode()).isEqualTo("UNAUTHENTICATED");
    }

    @Test
    void servesMetricsWithoutATokenLeaseAfterANewPin() {
        cluster.hasTokenLease = false;

        assertThat(requestMetrics(5_000).hasAdmin()).isTrue();
    }

    @Test
    void refusesEveryReadToATokenThatCannotBeVerified() {
        cluster.catalogAvailable = false;
        cluster.hasTokenLease = false;

        assertThat(List.of(
                        requestMetrics(5_000),
                        callAdmin(AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()), 5_000),
                        callAdmin(AdminRequest.newBuilder().setTraces(TracesRequest.getDefaultInstance()), 5_000),
                        requestReadiness(),
                        cluster.await(cluster.submit(
                                Request.newBuilder().setDiscovery(DiscoveryRequest.getDefaultInstance()), 5_000))))
                .extracting(response -> response.getFailure().getCode())
                .containsOnly("CATALOG_UNAVAILABLE");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void isReadyOnlyWhileSomeWorkerOfEachKindAnswers(boolean pausesIntake) {
        List<String> nodeIds = pausesIntake ? TestCluster.INTAKE_IDS : TestCluster.JOIN_IDS;
        nodeIds.forEach(id -> cluster.workers.get(id).node.getLoop().pause());
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(requestReadiness().getFailure().getMessage())
                .startsWith(pausesIntake ? "no intake node answers" : "no rule or mixed worker answers");

        cluster.workers.get(nodeIds.getLast()).node.getLoop().resume();
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(requestReadiness().hasAdmin()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"intake-2", "rule-1"})
    void isReadyOnlyWhileSomeWorkerHasTheActiveScorers(String nodeId) {
        Map<Long, Scorer> scorerByDigest = Map.copyOf(cluster.workers.get(nodeId).scorerByDigest);
        cluster.workers.values().forEach(worker -> worker.scorerByDigest.clear());
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(requestReadiness().getFailure().getMessage()).contains("active scorers");

        cluster.workers.get(nodeId).scorerByDigest.putAll(scorerByDigest);
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(requestReadiness().hasAdmin()).isTrue();
        assertThat(cluster.await(cluster.screen(TestCluster.createScans(1), 150))
                        .hasResult())
                .isTrue();
    }

    @Test
    void isNotReadyForATokenThatMayNotScreen() {
        changeTopology(state -> state.getTokensBuilder(0).setRoles(0, TokenRole.ANALYST));
        cluster.coordinatorNode.getLoop().execute(() -> cluster.coordinator.onTopology(cluster.topology));

        assertThat(requestReadiness().getFailure().getCode()).isEqualTo("PERMISSION_DENIED");
    }

    private void changeTopology(Consumer<ClusterState.Builder> change) {
        ClusterState.Builder state = cluster.topology.getState().toBuilder().setEpoch(cluster.topology.getEpoch() + 1);
        change.accept(state);
        cluster.topology = new Topology(state.build());
    }

    private Response requestMetrics(long deadlineMs) {
        return callAdmin(AdminRequest.newBuilder().setMetrics(MetricsRequest.getDefaultInstance()), deadlineMs);
    }

    private Response requestReadiness() {
        return callAdmin(AdminRequest.newBuilder().setReadiness(ReadinessRequest.getDefaultInstance()), 800);
    }

    private Response callAdmin(AdminRequest.Builder request, long deadlineMs) {
        return cluster.await(cluster.submit(Request.newBuilder().setAdmin(request), deadlineMs));
    }
}
