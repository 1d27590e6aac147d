package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.assertExactResult;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.query.execution.EndedQuery;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The parts of a sweep run under the newest known pin, while its own takes 100 ms. */
class EarlyPartsTest {
    private static final List<EncodedScan> SCANS = TestCluster.createScans(20);

    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());

    @BeforeEach
    void delayPins() {
        cluster.storeEverywhere(SCANS);
        cluster.workers.values().forEach(worker -> worker.versions.add(2L));
        cluster.pinDelayNanos = MILLISECONDS.toNanos(100);
    }

    @Test
    void answersAsSoonAsThePinConfirmsTheParts() {
        long requestId = startSweep();

        ResultSummary result = assertExactResult(cluster.await(requestId), SCANS, 1);

        assertThat(result.getTrace().getElapsedMs()).isEqualTo(result.getTrace().getPinnedMs());
        assertThat(cluster.endedQueries).filteredOn(EndedQuery::isPart).hasSize(1);
    }

    @Test
    void repeatsThePartsUnderANewerVersion() {
        cluster.activeVersion = 2;

        long requestId = startSweep();

        assertExactResult(cluster.await(requestId), SCANS, 2);
        assertThat(cluster.getReportedVersions(requestId)).containsOnly(2L);
    }

    @Test
    void readsAgainUnderANewerTopology() {
        List<EncodedScan> scans = TestCluster.createScans(30);
        List<String> newReplicaIds = TestCluster.INTAKE_IDS.subList(2, 4);
        newReplicaIds.forEach(id -> cluster.workers.get(id).refusal = ScanPage.Status.UNAVAILABLE);
        ClusterState.Builder state = cluster.topology.getState().toBuilder().setEpoch(1);
        state.getGroupsBuilder(0)
                .setEpoch(1)
                .clearReplicas()
                .addAllReplicas(newReplicaIds)
                .setWriteQuorum(2);
        cluster.topology = new Topology(state.build());

        long requestId = startSweep();
        for (String id : newReplicaIds) {
            cluster.workers.get(id).refusal = null;
            cluster.workers.get(id).storedScans.addAll(scans.subList(20, 30));
        }

        assertExactResult(cluster.await(requestId), scans, 1);
    }

    @Test
    void ignoresAFailureUnderAnOutdatedTopology() {
        setRefusal(ScanPage.Status.OUTSIDE_RETENTION);
        cluster.topology = new Topology(cluster.topology.getState().toBuilder()
                .setEpoch(1)
                .setRetentionMillis(7_200_000)
                .build());

        long requestId = startSweep();
        setRefusal(null);

        assertExactResult(cluster.await(requestId), SCANS, 1);
    }

    @Test
    void reportsAFailureThatThePinConfirms() {
        setRefusal(ScanPage.Status.OUTSIDE_RETENTION);

        assertThat(cluster.await(startSweep()).getFailure().getCode()).isEqualTo("OUTSIDE_RETENTION");
    }

    @Test
    void sendsNoResultWithoutACatalogMajority() {
        cluster.catalogAvailable = false;

        assertThat(cluster.await(startSweep()).getFailure().getCode()).isEqualTo("CATALOG_UNAVAILABLE");
    }

    @Test
    void sendsNoResultForARevokedToken() {
        cluster.topology = new Topology(cluster.topology.getState().toBuilder()
                .setEpoch(1)
                .clearTokens()
                .build());

        assertThat(cluster.await(startSweep()).getFailure().getCode()).isEqualTo("UNAUTHENTICATED");
    }

    /** Returns when the part has ended, and the caller has heard nothing of it. */
    private long startSweep() {
        int messageCount = cluster.clientMessages.size();
        long requestId = cluster.submit(
                Request.newBuilder().setSweep(TestCluster.createSweep()).setProgressIntervalMicros(10_000), 400);
        cluster.scheduler.runFor(Duration.ofMillis(90));
        assertThat(cluster.endedQueries).anyMatch(EndedQuery::isPart);
        assertThat(cluster.clientMessages).hasSize(messageCount);
        return requestId;
    }

    private void setRefusal(ScanPage.Status status) {
        TestCluster.INTAKE_IDS.forEach(id -> cluster.workers.get(id).refusal = status);
    }
}
