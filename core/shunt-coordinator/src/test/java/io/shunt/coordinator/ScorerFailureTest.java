package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.assertExactResult;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.shunt.api.FailedRow;
import io.shunt.api.Scan;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.FailedRows;
import io.shunt.protocol.runtime.Processor;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.ScreenQuery;
import io.shunt.testkit.KnownIssue;
import io.shunt.worker.StandInScorer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScorerFailureTest {
    private static final long STALL_NANOS = SECONDS.toNanos(10);

    /** The scorers fail on the scan with this index and id. */
    private static final int POISON_INDEX = 3;

    private static final List<EncodedScan> SCANS = TestCluster.createScans(8);
    private static final List<EncodedScan> HEALTHY_SCANS =
            SCANS.stream().filter(scan -> !scan.equals(SCANS.get(POISON_INDEX))).toList();

    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());
    private final List<Processor> poisonedWorkers = new ArrayList<>();

    enum Poison {
        THROWS,
        SLEEPS,
        SPINS
    }

    @ParameterizedTest
    @EnumSource
    void namesThePoisonRowAndAnswersOtherQueries(Poison poison) {
        injectPoison(poison);
        long poisonedId = cluster.screen(SCANS, 150);
        for (int count = 0; count < 100; count++) {
            assertExactResult(cluster.await(cluster.screen(HEALTHY_SCANS, 150)), HEALTHY_SCANS, 1);
        }

        assertScorerFailed(cluster.await(poisonedId));
        assertThat(poisonedWorkers).hasSizeBetween(3, 4);
    }

    @ParameterizedTest
    @EnumSource
    void listsThePoisonRowWithoutAVerdictAlsoDuringItsQuarantine(Poison poison) {
        injectPoison(poison);
        cluster.storeEverywhere(SCANS);

        assertListsPoisonRow(
                Request.newBuilder().setSweep(TestCluster.createSweep().setListFailedRows(true)));
        poisonedWorkers.clear();
        assertListsPoisonRow(Request.newBuilder()
                .setScreen(ScreenQuery.newBuilder()
                        .setListFailedRows(true)
                        .addAllScans(SCANS.stream().map(EncodedScan::payload).toList())));
        assertThat(poisonedWorkers).isEmpty();
        assertListsPoisonRow(
                Request.newBuilder().setSweep(TestCluster.createSweep().setListFailedRows(true)));
        assertScorerFailed(cluster.await(cluster.sweep(300)));
    }

    @Test
    void quarantineExpires() {
        quarantineRowAndRepairScorers();
        cluster.scheduler.runFor(Duration.ofMinutes(1));

        assertExactResult(cluster.await(cluster.screen(SCANS, 150)), SCANS, 1);
    }

    @Test
    void quarantineEndsWithTheScorerDigest() {
        quarantineRowAndRepairScorers();
        activateScorers(7);

        assertThat(assertExactResult(cluster.await(cluster.screen(SCANS, 150)), SCANS, 1)
                        .getScorerDigest())
                .isEqualTo(7);
    }

    @Test
    void scoresAgainIfThePinHasOtherScorers() {
        cluster.workers.values().forEach(worker -> worker.scorerByDigest.put(0L, _ -> -1));
        activateScorers(7);

        assertThat(assertExactResult(cluster.await(cluster.screen(SCANS, 150)), SCANS, 1)
                        .getScorerDigest())
                .isEqualTo(7);
    }

    @Test
    void workersWithOtherScorersStillReadAndJoin() {
        activateScorers(7);
        cluster.workers.forEach((id, worker) ->
                worker.scorerByDigest.keySet().removeIf(digest -> digest == 7 && !id.equals("intake-2")));
        cluster.storeEverywhere(SCANS);

        assertExactResult(cluster.await(cluster.screen(SCANS, 150)), SCANS, 1);
        assertExactResult(cluster.await(cluster.sweep(300)), SCANS, 1);
    }

    @Test
    void refusesQueriesAndStoresTheirScansUntilAWorkerHasTheActiveScorers() {
        activateScorers(7);
        cluster.workers.values().forEach(worker -> {
            worker.scorerByDigest.remove(7L);
            worker.component.onTopology(cluster.topology);
        });
        cluster.storeEverywhere(SCANS);
        // The first query collects the workers' reports.
        cluster.await(cluster.screen(SCANS, 2_000));

        for (int count = 0; count < 20; count++) {
            cluster.writtenScans.clear();
            long startNanos = cluster.scheduler.nanoTime();
            assertThat(cluster.await(cluster.screen(SCANS, 2_000)).getFailure().getMessage())
                    .contains("cause=scorers", "shunt scorers publish");
            assertThat(cluster.scheduler.nanoTime() - startNanos).isLessThan(MILLISECONDS.toNanos(100));
            assertThat(cluster.await(cluster.sweep(2_000)).getFailure().getCode())
                    .isEqualTo("INPUT_UNAVAILABLE");
            cluster.scheduler.runFor(Duration.ofMillis(300));
            assertThat(cluster.writtenScans).isEqualTo(SCANS);
        }

        cluster.workers
                .values()
                .forEach(worker -> worker.scorerByDigest.put(7L, StandInScorer.createWithoutCost("risk")));
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        assertExactResult(cluster.await(cluster.screen(SCANS, 150)), SCANS, 1);
    }

    @Test
    void scoresASlowRowForAQueryThatCanWait() {
        cluster.beforeScoring = (scan, processor) -> processor.sleep(isPoison(scan) ? MILLISECONDS.toNanos(700) : 0);

        assertScorerFailed(cluster.await(cluster.screen(SCANS, 150)));
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        assertExactResult(cluster.await(cluster.screen(SCANS, 1_000)), SCANS, 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {120, 300, 900})
    void blamesNoSoundRowWhileTheWorkersPause(int pauseMillis) {
        cluster.beforeScoring = (scan, processor) -> processor.burn(isPoison(scan) ? MILLISECONDS.toNanos(200) : 0);
        long requestId = cluster.screen(SCANS, 500);
        cluster.scheduler.runFor(Duration.ofMillis(150));

        cluster.workers.values().forEach(worker -> worker.node.getLoop().pause());
        cluster.scheduler.runFor(Duration.ofMillis(pauseMillis));
        cluster.workers.values().forEach(worker -> worker.node.getLoop().resume());

        assertThat(cluster.await(requestId).getFailure().getCode()).isNotEqualTo("SCORER_FAILED");
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        assertExactResult(cluster.await(cluster.screen(SCANS, 500)), SCANS, 1);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.5, 0.25})
    void failsASpinningRowOnAFractionOfACoreWithoutAQuarantine(double cores) {
        cluster.workers.values().forEach(worker -> worker.node.getLoop().setCpuLimit(cores));
        cluster.beforeScoring = (scan, processor) -> processor.spin(isPoison(scan) ? SECONDS.toNanos(4) : 0);

        assertScorerFailed(cluster.await(cluster.screen(SCANS, 3_000)));
        cluster.beforeScoring = (_, _) -> {};
        assertExactResult(cluster.await(cluster.screen(SCANS, 3_000)), SCANS, 1);
    }

    /** The row needs 45% of the query's time, and gets less. */
    @ParameterizedTest
    @ValueSource(doubles = {0.4, 0.25})
    void listsNoSoundRowThatACpuLimitDelays(double cores) {
        cluster.workers.values().forEach(worker -> worker.node.getLoop().setCpuLimit(cores));
        long callNanos = (long) (MILLISECONDS.toNanos(1_350) / cores);
        cluster.beforeScoring = (scan, processor) -> processor.spin(isPoison(scan) ? callNanos : 0);

        Response response = cluster.await(screenListingFailures(3_000));

        assertThat(response.getFailure().getCode()).isEqualTo("DEADLINE_EXCEEDED");
    }

    @Test
    void listsASpinningRowOnAFractionOfACoreOnceItHasComputedForHalfOfTheTimeout() {
        cluster.workers.values().forEach(worker -> worker.node.getLoop().setCpuLimit(0.4));
        cluster.beforeScoring = (scan, processor) -> processor.spin(isPoison(scan) ? STALL_NANOS : 0);

        assertThat(cluster.await(screenListingFailures(3_000)).getFailure().getCode())
                .isEqualTo("DEADLINE_EXCEEDED");
        assertThat(cluster.await(screenListingFailures(3_000)).getResult().getFailedRowsCount())
                .isOne();
    }

    /** Known issue. See journal/bugs/starved-sound-row-listed.md. */
    @Test
    void listsASpinningRowOnAFractionOfACoreForTheFirstQuery() {
        cluster.workers.values().forEach(worker -> worker.node.getLoop().setCpuLimit(0.4));
        cluster.beforeScoring = (scan, processor) -> processor.spin(isPoison(scan) ? STALL_NANOS : 0);

        String code = cluster.await(screenListingFailures(3_000)).getFailure().getCode();

        KnownIssue.expectFailure("DEADLINE_EXCEEDED", () -> assertThat(code).isEmpty());
    }

    /** Known issue. The row needs 45% of the query's time, and gets less. See journal/bugs/starved-sound-row-listed.md. */
    @Test
    void blamesNoSoundRowThatACpuLimitDelays() {
        cluster.workers.values().forEach(worker -> worker.node.getLoop().setCpuLimit(0.4));
        long callNanos = (long) (MILLISECONDS.toNanos(1_350) / 0.4);
        cluster.beforeScoring = (scan, processor) -> processor.spin(isPoison(scan) ? callNanos : 0);

        String code = cluster.await(cluster.screen(SCANS, 3_000)).getFailure().getCode();

        KnownIssue.expectFailure("SCORER_FAILED", () -> assertThat(code).isEqualTo("DEADLINE_EXCEEDED"));
    }

    private long screenListingFailures(long deadlineMillis) {
        return cluster.submit(
                Request.newBuilder()
                        .setScreen(ScreenQuery.newBuilder()
                                .setListFailedRows(true)
                                .addAllScans(
                                        SCANS.stream().map(EncodedScan::payload).toList())),
                deadlineMillis);
    }

    /** One row gets under a sixth of its query's time. Each of two rows gets more, but they compete. */
    @ParameterizedTest
    @CsvSource({"0.15, 1", "0.5, 2"})
    void blamesNoRowThatLacksACore(double cores, int slowRowCount) {
        cluster.workers.values().forEach(worker -> worker.node.getLoop().setCpuLimit(cores));
        cluster.beforeScoring =
                (scan, processor) -> processor.spin(Integer.parseInt(scan.id()) < slowRowCount ? STALL_NANOS : 0);

        assertThat(cluster.await(cluster.screen(SCANS, 3_000)).getFailure().getCode())
                .isEqualTo("DEADLINE_EXCEEDED");
    }

    /** The slow row gets under half of a core, while ordinary rows keep its workers busy. */
    @Test
    void blamesNoRowThatWaitsBehindOrdinaryRows() {
        cluster.workers.values().forEach(worker -> worker.node.getLoop().setCpuLimit(0.5));
        cluster.beforeScoring = (scan, processor) -> {
            if (isPoison(scan)) {
                processor.spin(STALL_NANOS);
            } else {
                processor.burn(MILLISECONDS.toNanos(1));
            }
        };
        long requestId = cluster.screen(List.of(SCANS.get(POISON_INDEX)), 2_000);
        List<EncodedScan> scans = TestCluster.createScans(4_010);
        for (int index = 10; index < scans.size(); index += 20) {
            cluster.screen(scans.subList(index, index + 20), 2_000);
            cluster.scheduler.runFor(Duration.ofMillis(10));
        }

        assertThat(cluster.await(requestId).getFailure().getCode()).isEqualTo("DEADLINE_EXCEEDED");
    }

    @Test
    void waitsForScorersThatAreSlowOnEveryRow() {
        cluster.beforeScoring = (_, processor) -> processor.sleep(MILLISECONDS.toNanos(200));

        assertExactResult(cluster.await(cluster.screen(SCANS, 5_000)), SCANS, 1);
    }

    @Test
    void brokenWorkersDoNotFailARow() {
        Processor healthyWorker = cluster.workers.get("intake-1").processor;
        cluster.beforeScoring = (_, processor) -> throwIf(!processor.equals(healthyWorker));
        cluster.storeEverywhere(SCANS);

        for (int count = 0; count < 20; count++) {
            assertExactResult(cluster.await(cluster.screen(SCANS, 150)), SCANS, 1);
            assertExactResult(cluster.await(cluster.sweep(300)), SCANS, 1);
            cluster.scheduler.runFor(Duration.ofMillis(130));
        }
    }

    @Test
    void avoidsABrokenWorker() {
        List<Processor> scoringWorkers = new ArrayList<>();
        cluster.beforeScoring = (_, processor) -> {
            scoringWorkers.add(processor);
            throwIf(processor.equals(scoringWorkers.getFirst()));
        };
        int replannedCount = 0;
        for (int count = 0; count < 60; count++) {
            replannedCount += Math.min(
                    1,
                    assertExactResult(cluster.await(cluster.screen(SCANS.subList(0, 1), 150)), SCANS.subList(0, 1), 1)
                            .getReplanCount());
        }

        assertThat(replannedCount).isBetween(1, 2);
    }

    @Test
    void quarantinesNoRowWhileEveryWorkerIsBroken() {
        cluster.beforeScoring = (_, _) -> throwIf(true);
        assertThat(cluster.await(cluster.screen(SCANS, 150)).getFailure().getCode())
                .isEqualTo("SCORER_FAILED");
        cluster.beforeScoring = (_, _) -> {};

        assertExactResult(cluster.await(cluster.screen(SCANS, 150)), SCANS, 1);
    }

    @Test
    void pausedWorkersDoNotFailARow() {
        cluster.beforeScoring = (_, processor) -> cluster.workers.values().stream()
                .filter(worker -> worker.processor.equals(processor))
                .forEach(worker -> {
                    worker.node.getLoop().pause();
                    cluster.scheduler.schedule(MILLISECONDS.toNanos(60), worker.node.getLoop()::resume);
                });
        assertThat(cluster.await(cluster.screen(SCANS, 150)).getFailure().getCode())
                .isEqualTo("DEADLINE_EXCEEDED");
        cluster.beforeScoring = (_, _) -> {};
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        assertExactResult(cluster.await(cluster.screen(SCANS, 150)), SCANS, 1);
    }

    private void injectPoison(Poison poison) {
        cluster.beforeScoring = (scan, processor) -> {
            if (isPoison(scan)) {
                poisonedWorkers.add(processor);
                switch (poison) {
                    case THROWS -> throwIf(true);
                    case SLEEPS -> processor.sleep(STALL_NANOS);
                    case SPINS -> processor.spin(STALL_NANOS);
                }
            }
        };
    }

    private void quarantineRowAndRepairScorers() {
        injectPoison(Poison.THROWS);
        assertScorerFailed(cluster.await(cluster.screen(SCANS, 150)));
        cluster.beforeScoring = (_, _) -> {};
        cluster.writtenScans.clear();
        assertScorerFailed(cluster.await(cluster.screen(SCANS, 150)));
        assertThat(cluster.writtenScans).isEqualTo(SCANS);
    }

    private void activateScorers(long digest) {
        cluster.workers
                .values()
                .forEach(worker -> worker.scorerByDigest.put(digest, StandInScorer.createWithoutCost("risk")));
        cluster.topology = new Topology(cluster.topology.getState().toBuilder()
                .setEpoch(cluster.topology.getEpoch() + 1)
                .setScorerDigest(digest)
                .build());
    }

    private void assertListsPoisonRow(Request.Builder request) {
        Response response = cluster.await(cluster.submit(request, 300));
        ResultSummary result = response.getResult();
        assertThat(result.getFailedRowsList())
                .extracting(FailedRows::decode)
                .extracting(FailedRow::rowKey, FailedRow::parcel, FailedRow::scorer)
                .containsExactly(tuple(SCANS.get(POISON_INDEX).key(), "parcel-3", "risk"));
        assertThat(result.getRowCount()).isEqualTo(SCANS.size());
        assertExactResult(
                response.toBuilder()
                        .setResult(result.toBuilder().setRowCount(HEALTHY_SCANS.size()))
                        .build(),
                HEALTHY_SCANS,
                1);
    }

    private static void assertScorerFailed(Response response) {
        assertThat(response.getFailure().getMessage()).contains("scorer=risk", "id=3", "parcel=parcel-3");
        assertThat(response.getFailure().getCode()).isEqualTo("SCORER_FAILED");
    }

    private static boolean isPoison(Scan scan) {
        return scan.id().equals(Integer.toString(POISON_INDEX));
    }

    private static void throwIf(boolean condition) {
        if (condition) {
            throw new AssertionError("injected");
        }
    }
}
