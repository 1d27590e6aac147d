package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.assertExactResult;
import static io.shunt.coordinator.TestCluster.createScans;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Limits;
import io.shunt.api.Scan;
import io.shunt.protocol.CoordinatorRouting;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.RowVerdict;
import io.shunt.protocol.wire.ScreenQuery;
import io.shunt.protocol.wire.StoreOutcome;
import io.shunt.protocol.wire.StoreRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScreenTest {
    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());

    @Test
    void listsEachDistinctRowOnceInRequestOrder() {
        List<EncodedScan> scans = createScans(3);

        Response response =
                cluster.await(cluster.screen(List.of(scans.get(2), scans.get(0), scans.get(2), scans.get(1)), 150));

        ResultSummary result = assertExactResult(response, scans, 1);
        assertThat(TestCluster.decodeRows(result)).extracting(RowVerdict::getId).containsExactly("2", "0", "1");
        assertThat(result.getRuleCountsMap()).isEqualTo(Map.of("heavy-1", 2L));
        assertThat(result.getStored()).isTrue();
        assertThat(result.getReplanCount()).isZero();
    }

    @Test
    void flushesAWriteThatStartsAfterItsPinOnAnIdleCoordinator() {
        cluster.activeVersion = 0;
        cluster.await(cluster.screen(createScans(1), 150));
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        cluster.activeVersion = 1;
        cluster.confirmsWrites = false;

        assertExactResult(cluster.await(cluster.screen(createScans(1), 150)), createScans(1), 1);
        cluster.scheduler.runFor(Duration.ofMillis(50));

        assertThat(cluster.unflushedWriteCount).isZero();
    }

    @Test
    void releasesAScreenWhoseObserverThrows() {
        cluster.observerThrows = true;

        assertExactResult(cluster.await(cluster.screen(createScans(3), 150)), createScans(3), 1);

        assertThat(cluster.coordinatorNode.getContext().metrics().takeSnapshot())
                .containsEntry("buffered_row_bytes", 0.0);
    }

    @Test
    void pagesALargeResult() {
        List<EncodedScan> scans = createScans(2_500);

        ResultSummary result = assertExactResult(cluster.await(cluster.screen(scans, 10_000)), scans, 1);

        assertThat(result.getPageCount()).isEqualTo(2);
    }

    @Test
    void returnsVerdictsBeforeASlowWriteAndReportsItsOutcomeLater() {
        cluster.confirmsWrites = false;
        long requestId = cluster.screen(createScans(2), 150);

        assertThat(assertExactResult(cluster.await(requestId), createScans(2), 1)
                        .getStored())
                .isFalse();
        cluster.unconfirmedWrites.getFirst().accept(null);
        cluster.scheduler.runFor(Duration.ofMillis(5));

        assertThat(cluster.clientMessages.getLast().getStoreOutcome())
                .isEqualTo(StoreOutcome.newBuilder().setRequestId(requestId).build());
    }

    @Test
    void reportsAnUnknownOutcomeWhenTheTokenIsRevokedAfterTheWriteStarted() {
        cluster.topology = new Topology(cluster.topology.getState().toBuilder()
                .setEpoch(cluster.topology.getEpoch() + 1)
                .clearTokens()
                .build());

        Response concurrent = cluster.await(cluster.screen(createScans(1), 150));
        Response later = cluster.await(cluster.screen(createScans(2), 150));

        assertThat(concurrent.getFailure().getCode()).isEqualTo("OUTCOME_UNKNOWN");
        assertThat(later.getFailure().getCode()).isEqualTo("UNAUTHENTICATED");
        assertThat(cluster.writtenScans).hasSize(1);
    }

    @Test
    void answersTheFirstScreenOfATokenThatIsNewerThanTheLastPin() {
        Topology withToken = cluster.topology;
        cluster.topology = new Topology(withToken.getState().toBuilder()
                .setEpoch(withToken.getEpoch() + 1)
                .clearTokens()
                .build());
        cluster.await(cluster.screen(createScans(1), 150));
        cluster.topology = new Topology(withToken.getState().toBuilder()
                .setEpoch(withToken.getEpoch() + 2)
                .build());
        // An idle coordinator learns a topology without a pin of its query engine.
        cluster.coordinator.onTopology(cluster.topology);

        Response response = cluster.await(cluster.screen(createScans(2), 150));

        assertThat(response.hasResult()).as("%s", response.getFailure()).isTrue();
    }

    @Test
    void storesNothingWhenOneStationIsUnknown() {
        EncodedScan invalidScan = EncodedScan.of(
                Scan.builder("intake-9", "1", TestCluster.NOW, "parcel").build());

        Failure failure = cluster.await(cluster.screen(List.of(createScans(1).getFirst(), invalidScan), 150))
                .getFailure();

        assertThat(failure.getCode()).isEqualTo("INVALID_ARGUMENT");
        assertThat(failure.getMessage()).contains("intake-9");
        assertThat(cluster.writtenScans).isEmpty();
    }

    @Test
    void refusesATokenPastItsRequestRateUntilTheRateDrops() {
        // Their invalid deadline ends the admitted requests without a query.
        int requestCount = Limits.MAX_REQUESTS_PER_SECOND * 11 / 10;
        cluster.clientMessages.clear();
        for (int index = 0; index < requestCount; index++) {
            cluster.submit(Request.newBuilder(), Limits.MAX_DEADLINE.toMillis() + 1);
        }
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        long refusedCount = cluster.clientMessages.stream()
                .filter(message -> message.getResponse().getFailure().getCode().equals("OVERLOADED"))
                .count();
        assertThat(refusedCount).isBetween(1L, (long) requestCount - Limits.MAX_REQUESTS_PER_SECOND);
        assertThat(cluster.await(cluster.screen(createScans(1), 150)).hasResult())
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesWithoutACatalogMajorityOnlyIfItStoredNothing(boolean hasTokenLease) {
        cluster.catalogAvailable = false;
        cluster.hasTokenLease = hasTokenLease;
        int earlierWriteCount = cluster.writeCount;

        assertThat(cluster.await(cluster.screen(createScans(1), 150))
                        .getFailure()
                        .getCode())
                .isEqualTo(hasTokenLease ? "OUTCOME_UNKNOWN" : "CATALOG_UNAVAILABLE");
        assertThat(cluster.writeCount - earlierWriteCount).isEqualTo(hasTokenLease ? 1 : 0);
        cluster.send(ClientMessage.newBuilder().setPing(7));
        cluster.scheduler.runFor(Duration.ofMillis(1));

        assertThat(cluster.clientMessages.getLast().getStatus().getLoad())
                .isGreaterThan((float) CoordinatorRouting.STALLING_LOAD);
    }

    /** Until then it can exceed a limit, and must have stored nothing. */
    @Test
    void holdsTheWriteOfALargeScreenUntilItsVerdictsAreComplete() {
        cluster.coordinatorNode.getLoop().setAfterEachEvent(() -> {});
        TestCluster.JOIN_IDS.forEach(
                id -> cluster.workers.get(id).node.getLoop().pause());
        long requestId = cluster.screen(createScans(1_001), 10_000);

        cluster.scheduler.runFor(Duration.ofSeconds(7));
        assertThat(cluster.writtenScans).isEmpty();

        TestCluster.JOIN_IDS.forEach(
                id -> cluster.workers.get(id).node.getLoop().resume());
        assertThat(cluster.await(requestId).getResult().getStored()).isTrue();
        assertThat(cluster.writtenScans).hasSize(1_001);
    }

    @Test
    void stopsDecodingAStoreAtItsDeadline() {
        StoreRequest.Builder store = StoreRequest.newBuilder();
        for (int index = 0; index < 20_000; index++) {
            store.addScans(ScanCodec.encode(Scan.builder("intake-0", "id-" + index, TestCluster.NOW, "parcel")
                    .build()));
        }
        var loop = cluster.coordinatorNode.getLoop();
        loop.setAfterEachEvent(() -> loop.consumeCpu(1_000_000));

        long requestId = cluster.submit(Request.newBuilder().setStore(store), 20);

        assertThat(cluster.await(requestId).getFailure().getCode()).isEqualTo("DEADLINE_EXCEEDED");
        assertThat(cluster.writtenScans).isEmpty();
    }

    @Test
    void showsThatItIsAliveButReportsNoProgressWhileAPinIsLate() {
        cluster.await(cluster.screen(createScans(1), 300));
        cluster.clientMessages.clear();
        cluster.catalogAvailable = false;

        cluster.submit(
                Request.newBuilder().setScreen(ScreenQuery.getDefaultInstance()).setProgressIntervalMicros(15_000),
                300);
        cluster.scheduler.runFor(Duration.ofMillis(40));

        assertThat(cluster.clientMessages)
                .hasSize(2)
                .allMatch(message -> message.hasStatus() && !message.hasProgress());
    }

    @Test
    void answersAStoreWhoseStationBecomesKnownWhileItsOwnPinIsLost() {
        ClusterState.Builder state = cluster.topology.getState().toBuilder().setEpoch(1);
        state.addGroups(state.getGroups(0).toBuilder().setId(1).clearStations().addStations("intake-9"));
        cluster.topology = new Topology(state.build());
        ByteString scan = ScanCodec.encode(
                Scan.builder("intake-9", "1", TestCluster.NOW, "parcel").build());
        cluster.sweep(300);
        cluster.scheduler.runFor(Duration.ofNanos(500_000));
        long requestId = cluster.submit(
                Request.newBuilder().setStore(StoreRequest.newBuilder().addScans(scan)), 300);
        cluster.scheduler.runFor(Duration.ofNanos(800_000));
        cluster.catalogAvailable = false;

        assertThat(cluster.await(requestId).getFailure().getCode()).isEqualTo("CATALOG_UNAVAILABLE");
        assertThat(cluster.coordinatorNode.getContext().metrics().takeSnapshot())
                .containsEntry("buffered_row_bytes", 0.0);
    }

    @Test
    void refusesUntilARuleVersionExists() {
        cluster.activeVersion = 0;
        // The lease and the pin of the warm-up would let the write start.
        cluster.hasTokenLease = false;

        assertThat(cluster.await(cluster.screen(createScans(1), 150))
                        .getFailure()
                        .getCode())
                .isEqualTo("NO_RULE_VERSION");

        // The next screen arrives under a lease, and the newest pin has no version.
        int earlierWriteCount = cluster.writeCount;
        assertThat(cluster.hasTokenLease).isTrue();
        assertThat(cluster.await(cluster.screen(createScans(1), 150))
                        .getFailure()
                        .getCode())
                .isEqualTo("NO_RULE_VERSION");
        assertThat(cluster.writeCount).isEqualTo(earlierWriteCount);
    }

    @Test
    void stopsTheWorkersWhenTheClientCancels() {
        long requestId = cluster.screen(createScans(5_000), 30_000);
        cluster.scheduler.runFor(Duration.ofMillis(50));

        cluster.send(ClientMessage.newBuilder().setCancelRequestId(requestId));
        cluster.scheduler.runFor(Duration.ofMillis(5));

        assertWorkersAreIdle();
    }

    @Test
    void startsNoScreenThatItsCancellationOvertook() {
        long previousId = cluster.screen(createScans(1), 150);
        cluster.await(previousId);
        cluster.send(ClientMessage.newBuilder().setCancelRequestId(previousId + 1));

        cluster.screen(createScans(5_000), 30_000);
        cluster.scheduler.runFor(Duration.ofMillis(50));

        assertWorkersAreIdle();
    }

    @Test
    void stopsTheWorkersWhenTheCoordinatorDiesSilently() {
        cluster.screen(createScans(5_000), 30_000);
        cluster.scheduler.runFor(Duration.ofMillis(50));

        cluster.coordinatorNode.powerOff();
        cluster.scheduler.runFor(Duration.ofMillis(100));

        assertWorkersAreIdle();
    }

    private void assertWorkersAreIdle() {
        long burnedNanos = cluster.getBurnedNanos();
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(cluster.getBurnedNanos()).isEqualTo(burnedNanos);
    }
}
