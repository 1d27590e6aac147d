package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.assertExactResult;
import static io.shunt.coordinator.TestCluster.createScans;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.protocol.EncodedScan;
import io.shunt.protocol.Pin;
import io.shunt.protocol.wire.Response;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HandoverTest {
    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());
    private final List<EncodedScan> scans = createScans(40);

    @BeforeEach
    void storeScans() {
        cluster.storeEverywhere(scans);
    }

    @ParameterizedTest
    @ValueSource(longs = {2, 3})
    void sweepUsesSuccessorAndRespondsOnlyAfterAPinReachesIt(long nextPinnedVersion) {
        startHandover(200);
        long requestId = cluster.sweep(400);
        cluster.scheduler.runFor(Duration.ofMillis(199));
        assertThat(cluster.getReportedVersions(requestId)).containsOnly(2L);
        assertThat(cluster.findResponse(requestId)).isEmpty();

        cluster.activeVersion = nextPinnedVersion;
        cluster.successor = null;
        cluster.scheduler.runFor(Duration.ofMillis(15));

        assertThat(cluster.findResponse(requestId)).isPresent();
        assertExactResult(cluster.await(requestId), scans, 2);
    }

    @Test
    void sweepRespondsSoonAfterAnEarlyEndWithoutOtherQueries() {
        startHandover(1_750);
        long requestId = cluster.sweep(2_000);
        cluster.scheduler.runFor(Duration.ofMillis(200));

        cluster.activeVersion = 2;
        cluster.successor = null;
        cluster.scheduler.runFor(Duration.ofMillis(70));

        assertThat(cluster.findResponse(requestId)).isPresent();
        assertExactResult(cluster.await(requestId), scans, 2);
    }

    @Test
    void reportsOnlyRunningSweepsOnEarlierVersions() {
        cluster.screen(createScans(4), 1_000);
        cluster.scheduler.runFor(Duration.ofMillis(2));
        assertThat(cluster.hasSweepBefore.test(2)).isFalse();

        long requestId = cluster.sweep(400);
        cluster.scheduler.runUntil(() -> cluster.hasSweepBefore.test(2), Duration.ofMillis(100));
        assertThat(cluster.hasSweepBefore.test(1)).isFalse();

        cluster.await(requestId);
        assertThat(cluster.hasSweepBefore.test(2)).isFalse();
    }

    @Test
    void refusesSweepWhoseSuccessorNoPinReaches() {
        startHandover(200);
        long requestId = cluster.sweep(400);
        cluster.scheduler.runFor(Duration.ofMillis(100));
        cluster.catalogAvailable = false;

        Response response = cluster.await(requestId);

        assertThat(response.getFailure().getCode()).isEqualTo("CATALOG_UNAVAILABLE");
        assertThat(cluster.clientMessages)
                .noneMatch(message -> message.getResultPage().getRequestId() == requestId);
    }

    @Test
    void screensAndSweepsWithShortDeadlinesKeepThePinnedVersion() {
        startHandover(200);
        long sweepId = cluster.sweep(240);
        long screenId = cluster.screen(createScans(4), 1_000);

        assertExactResult(cluster.await(sweepId), scans, 1);
        assertExactResult(cluster.await(screenId), createScans(4), 1);
    }

    @Test
    void requestsHandoverOnlyAfterRecentSweepsThatOutlastTheHoldOfAClient() {
        cluster.await(cluster.sweep(1_000));
        assertThat(readRequestedHandoverMillis()).isZero();

        cluster.storeEverywhere(createScans(1_500).subList(scans.size(), 1_500));
        double elapsedMillis =
                cluster.await(cluster.sweep(1_000)).getResult().getTrace().getElapsedMs();
        assertThat(readRequestedHandoverMillis()).isPositive().isEqualTo((long) elapsedMillis - 60);

        cluster.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(readRequestedHandoverMillis()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"400,450,250", "310,2000,250", "311,2000,1750", "1900,2000,1750"})
    void requestsALongHandoverOnlyForASweepWithALongTimeout(
            long latencyMillis, long timeoutMillis, long expectedMillis) {
        var estimator = new HandoverEstimator();

        estimator.recordSweep(MILLISECONDS.toNanos(latencyMillis), MILLISECONDS.toNanos(timeoutMillis), 0);

        assertThat(estimator.getHandoverNanos(0)).isEqualTo(MILLISECONDS.toNanos(expectedMillis));
    }

    @Test
    void requestsHandoverWhileTheFirstLongSweepIsStillRunning() {
        cluster.storeEverywhere(createScans(6_000).subList(scans.size(), 6_000));
        long requestId = cluster.sweep(2_000);
        cluster.scheduler.runFor(Duration.ofMillis(100));

        assertThat(readRequestedHandoverMillis()).isEqualTo(1_750);
        assertThat(cluster.findResponse(requestId)).isEmpty();
    }

    private long readRequestedHandoverMillis() {
        cluster.await(cluster.screen(createScans(1), 150));
        return Duration.ofNanos(cluster.requestedHandoverNanos).toMillis();
    }

    private void startHandover(long durationMillis) {
        TestCluster.JOIN_IDS.forEach(id -> cluster.workers.get(id).versions.add(2L));
        cluster.successor = new Pin.Successor(
                2,
                ByteString.copyFromUtf8("hash-2"),
                cluster.scheduler.nanoTime() + MILLISECONDS.toNanos(durationMillis));
    }
}
