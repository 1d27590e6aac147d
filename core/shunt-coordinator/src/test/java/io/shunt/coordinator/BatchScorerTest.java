package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.BatchScorer;
import io.shunt.api.Scan;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.runtime.Processor;
import io.shunt.protocol.wire.FailedRowRecord;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.ScreenQuery;
import io.shunt.worker.scoring.ScorerLimits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every worker has a {@link BatchScorer} whose calls wait, and then score each row in a {@link SimulatedSandbox}. */
class BatchScorerTest {
    private static final ScorerLimits LIMITS = new ScorerLimits(2, 16);
    private static final String THROWS = "throws";

    private final TestCluster cluster = new TestCluster(1, "adaptive", Map.of(), 20_000);
    private final Map<Processor, List<Long>> callEndNanosByWorker = new HashMap<>();
    private final List<Integer> badCallSizes = new ArrayList<>();
    private int maxCallSize;
    private int maxConcurrency;

    @ParameterizedTest
    @ValueSource(
            strings = {
                THROWS,
                SimulatedSandbox.HANGS,
                SimulatedSandbox.SPINS,
                SimulatedSandbox.CRASHES,
                SimulatedSandbox.HOLDS_LOCK
            })
    void failsOnlyTheBadRowOfACall(String description) {
        useBatchScorer(5);
        cluster.workers.values().forEach(worker -> new SimulatedSandbox(worker).startsStandby = true);
        List<EncodedScan> scans = new ArrayList<>(TestCluster.createScans(400));
        cluster.await(cluster.screen(scans, 3_000));
        scans.add(
                205,
                EncodedScan.of(Scan.builder("intake-0", "bad", TestCluster.NOW, "bad")
                        .description(description)
                        .build()));

        Response response = cluster.await(cluster.submit(
                Request.newBuilder()
                        .setScreen(ScreenQuery.newBuilder()
                                .setListFailedRows(true)
                                .addAllScans(
                                        scans.stream().map(EncodedScan::payload).toList())),
                3_000));

        assertThat(response.getFailure().getMessage()).isEmpty();
        assertThat(response.getResult().getFailedRowsList())
                .extracting(FailedRowRecord::getId)
                .containsExactly("bad");
        assertThat(response.getResult().getRowCount()).isEqualTo(scans.size());
        assertThat(badCallSizes.getFirst()).isGreaterThan(1);
        if (description.equals(THROWS)) {
            assertThat(badCallSizes).startsWith(16, 8, 4, 2, 1);
        }
    }

    @Test
    void staysWithinTheDeclaredLimits() {
        useBatchScorer(10);
        List<EncodedScan> scans = TestCluster.createScans(5_000);

        TestCluster.assertExactResult(cluster.await(cluster.screen(scans, 10_000)), scans, 1);

        assertThat(new ScorerLimits(maxConcurrency, maxCallSize)).isEqualTo(LIMITS);
    }

    private void useBatchScorer(long waitMillis) {
        cluster.scorerLimits = LIMITS;
        cluster.scorerAdapter = (scorer, processor) -> new BatchScorer() {
            @Override
            public CompletionStage<int[]> scoreBatch(List<Scan> scans) {
                recordCall(scans, processor, MILLISECONDS.toNanos(waitMillis));
                processor.sleep(MILLISECONDS.toNanos(waitMillis));
                processor.burn(10_000);
                if (scans.stream().anyMatch(scan -> THROWS.equals(scan.description()))) {
                    return CompletableFuture.failedFuture(new IllegalArgumentException("injected"));
                }
                return CompletableFuture.completedFuture(
                        scans.stream().mapToInt(scorer::score).toArray());
            }

            @Override
            public int getMaxConcurrency() {
                return LIMITS.maxConcurrency();
            }
        };
    }

    private void recordCall(List<Scan> scans, Processor worker, long waitNanos) {
        long nowNanos = cluster.scheduler.nanoTime();
        List<Long> callEndNanos = callEndNanosByWorker.computeIfAbsent(worker, _ -> new ArrayList<>());
        callEndNanos.removeIf(endNanos -> endNanos <= nowNanos);
        callEndNanos.add(nowNanos + waitNanos);
        maxConcurrency = Math.max(maxConcurrency, callEndNanos.size());
        maxCallSize = Math.max(maxCallSize, scans.size());
        if (scans.stream().anyMatch(scan -> scan.id().equals("bad"))) {
            badCallSizes.add(scans.size());
        }
    }
}
