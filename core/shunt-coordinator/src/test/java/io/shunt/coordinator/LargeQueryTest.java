package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.assertExactResult;
import static io.shunt.coordinator.TestCluster.createScans;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Scan;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ExecutionMessage;
import io.shunt.protocol.wire.QueryTrace;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.StoreRequest;
import io.shunt.testkit.KnownIssue;
import io.shunt.testkit.SimulatedEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries near the limits neither starve small screens nor repeat their own work. */
class LargeQueryTest {
    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());
    private final SimulatedEventLoop loop = cluster.coordinatorNode.getLoop();

    @ParameterizedTest
    @CsvSource({"30000, 10000, 2000", "8000, 2000, 400"})
    void answersASmallScreenLateInALargeOne(int scanCount, long deadlineMs, long delayMs) {
        loop.setAfterEachEvent(() -> {});
        List<EncodedScan> scans = createScans(scanCount);
        long largeId = cluster.screen(scans, deadlineMs);
        cluster.scheduler.runFor(Duration.ofMillis(delayMs));

        for (int index = 0; index < 5; index++) {
            assertSmallScreenSucceeds();
        }

        assertThat(cluster.findResponse(largeId)).isEmpty();
        assertExactResult(cluster.await(largeId), scans, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void answersSweepsEarlyBesideALongScreenThatHasSlack(boolean hasLaterScreen) {
        loop.setAfterEachEvent(() -> {});
        List<EncodedScan> storedScans = createScans(300);
        cluster.storeEverywhere(storedScans);
        long screenId = cluster.screen(createScans(50_000), 60_000);
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        if (hasLaterScreen) {
            cluster.screen(createScans(1), 60_000);
        }

        for (int index = 0; index < 3; index++) {
            long sweepId = cluster.sweep(2_000);
            cluster.scheduler.runFor(Duration.ofMillis(500));

            assertThat(cluster.findResponse(sweepId)).isPresent();
            assertExactResult(cluster.await(sweepId), storedScans, 1);
        }

        assertThat(cluster.findResponse(screenId).isPresent()).isFalse();
    }

    @Test
    void answersALongScreenEarlyBesideContinuousSweeps() {
        List<Long> sweepIds = startSweeps();
        List<EncodedScan> scans = createScans(20_000);
        long screenId = cluster.screen(scans, 30_000);

        assertEndsBesideSweeps(screenId, sweepIds, /* timeoutMs= */ 20_000);
        assertExactResult(cluster.await(screenId), scans, 1);
    }

    @Test
    void yieldsToNoSweepWhileALaterScreenLacksSlack() {
        List<Long> sweepIds = startSweeps();
        long screenId = cluster.screen(createScans(4_000), 19_000);
        cluster.screen(createScans(50_000), 20_000);

        assertEndsBesideSweeps(screenId, sweepIds, /* timeoutMs= */ 3_000);
    }

    /** The screen needs about 6 s, and the sweep 0.7 s, so both fit. */
    @Test
    void answersASweepBesideAScreenThatNeedsOverHalfOfItsTimeout() {
        loop.setAfterEachEvent(() -> {});
        List<EncodedScan> storedScans = createScans(6_000);
        cluster.storeEverywhere(storedScans);
        long screenId = cluster.screen(createScans(50_000), 10_000);

        assertExactResult(cluster.await(cluster.sweep(2_000)), storedScans, 1);
        assertThat(cluster.await(screenId).hasResult()).isTrue();
    }

    private List<Long> startSweeps() {
        loop.setAfterEachEvent(() -> {});
        cluster.storeEverywhere(createScans(300));
        List<Long> sweepIds = new ArrayList<>();
        for (int index = 0; index < 4; index++) {
            sweepIds.add(cluster.sweep(400));
        }
        return sweepIds;
    }

    /** Replaces each sweep that ends by a new one. */
    private void assertEndsBesideSweeps(long screenId, List<Long> sweepIds, int timeoutMs) {
        for (int elapsedMs = 0;
                elapsedMs < timeoutMs && cluster.findResponse(screenId).isEmpty();
                elapsedMs += 10) {
            cluster.scheduler.runFor(Duration.ofMillis(10));
            for (int index = 0; index < sweepIds.size(); index++) {
                if (cluster.findResponse(sweepIds.get(index)).isPresent()) {
                    sweepIds.set(index, cluster.sweep(400));
                }
            }
        }
        assertThat(cluster.findResponse(screenId).isPresent())
                .as("the screen ended within timeoutMs=%d", timeoutMs)
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void answersASmallScreenWhileManyLargeRequestsAreDecoded(boolean isStore) {
        // Every event takes as long as a page.
        loop.setAfterEachEvent(() -> loop.consumeCpu(1_000_000));
        // Repeats are decoded like other scans, but leave the workers idle.
        List<EncodedScan> scans = Collections.nCopies(3_000, createScans(1).getFirst());
        Request.Builder store = Request.newBuilder()
                .setStore(StoreRequest.newBuilder()
                        .addAllScans(scans.stream().map(EncodedScan::payload).toList()));
        List<Long> requestIds = new ArrayList<>();
        for (int index = 0; index < 48; index++) {
            requestIds.add(isStore ? cluster.submit(store, 60_000) : cluster.screen(scans, 60_000));
        }
        cluster.scheduler.runFor(Duration.ofMillis(50));

        assertSmallScreenSucceeds();

        requestIds.forEach(
                id -> assertThat(cluster.await(id).getFailure().getMessage()).isEmpty());
    }

    /** The pause of a full collection grows with the live objects. Virtual time has no collections, so this bounds the objects. */
    @Test
    void holdsLittleOfTheHeapInABurstOfLargeScreens() {
        loop.setAfterEachEvent(() -> {});
        List<EncodedScan> scans = createScans(5_000);
        for (int index = 0; index < 24; index++) {
            cluster.screen(scans, 60_000);
        }
        cluster.scheduler.runFor(Duration.ofMillis(50));
        long heldBytes = cluster.coordinatorNode
                .getContext()
                .metrics()
                .takeSnapshot()
                .get("buffered_row_bytes")
                .longValue();

        assertThat(heldBytes).as("heap of queued rows").isLessThan(TestCluster.MAX_HEAP_BYTES / 4);
    }

    /** Known issue: a running screen keeps all its rows in the heap, so young collections copy them. A sweep keeps 8,192. */
    @Test
    void holdsFewRowsOfOneLargeScreenInTheHeap() {
        loop.setAfterEachEvent(() -> {});
        cluster.screen(createScans(20_000), 60_000);
        cluster.scheduler.runFor(Duration.ofMillis(50));
        double heldBytes =
                cluster.coordinatorNode.getContext().metrics().takeSnapshot().get("buffered_row_bytes");

        KnownIssue.expectFailure(
                "heap of one screen",
                () -> assertThat(heldBytes).as("heap of one screen").isLessThan(8_192 * 1_000));
    }

    @Test
    void continuesAListAfterAProbeReplyOvertakesItsPage() {
        List<EncodedScan> scans = createScans(1_000);
        cluster.storeEverywhere(scans);
        long requestId = cluster.sweep(10_000);
        cluster.runUntilTask(task -> !task.getRange().getCursor().isEmpty());

        delayMessages(message ->
                message.getOutput().getPage().getNextCursor().toStringUtf8().equals("600"));

        assertNoLostTask(assertExactResult(cluster.await(requestId), scans, 1));
    }

    @Test
    void keepsALargeBatchThatAProbeOvertakes() {
        List<EncodedScan> scans = IntStream.range(0, 200)
                .mapToObj(
                        index -> EncodedScan.of(Scan.builder("intake-0", "" + index, TestCluster.NOW, "語".repeat(2_048))
                                .scanner("語".repeat(2_048))
                                .description("語".repeat(2_048))
                                .weightG(0L)
                                .build()))
                .toList();
        long requestId = cluster.screen(scans, 10_000);

        delayMessages(message -> message.getTask().getSerializedSize() > 256 << 10);

        assertNoLostTask(assertExactResult(cluster.await(requestId), scans, 1));
    }

    /** Lets later messages overtake the matching ones, as the transport does while it parses a large frame. */
    private void delayMessages(Predicate<ExecutionMessage> predicate) {
        List<Envelope> heldMessages = new ArrayList<>();
        Cancellable hold = cluster.network.hold(
                (_, _, envelope) -> predicate.test(envelope.getExecution()) && heldMessages.add(envelope));
        cluster.scheduler.runUntil(() -> !heldMessages.isEmpty(), Duration.ofSeconds(1));
        cluster.scheduler.runFor(Duration.ofMillis(200));
        hold.cancel();
    }

    private void assertSmallScreenSucceeds() {
        List<EncodedScan> scans = createScans(1);
        assertExactResult(cluster.await(cluster.screen(scans, 100)), scans, 1);
    }

    private static void assertNoLostTask(ResultSummary result) {
        assertThat(result.getTrace().getRevisionsList())
                .extracting(QueryTrace.Revision::getReason)
                .noneMatch(reason -> reason.contains("no longer has the task"));
    }
}
