package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.runtime.Processor;
import io.shunt.worker.scoring.ScorerLimits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BlockingScorerTest {
    private static final int WARM_UP_SCREEN_COUNT = 100;
    private static final int UNLIMITED = Integer.MAX_VALUE;
    private static final int SCREEN_COUNT = 300;
    private static final int SCANS_PER_SCREEN = 16;

    @ParameterizedTest
    @CsvSource({"6, 1", "10, 5"})
    void answersEveryScreenWhileTheScorerWaitsBriefly(int waitMs, int rowInterval) {
        assertThat(countAnswers(waitMs, rowInterval)).isEqualTo(SCREEN_COUNT);
    }

    /** The mean wait is the same 6 ms as above. */
    @Test
    void answersEveryScreenWhileTheScorerWaitsLongOnSomeRows() {
        assertThat(countAnswers(30, 5)).isEqualTo(SCREEN_COUNT);
    }

    /** The capacity is 17,000 scans/s. */
    @ParameterizedTest
    @ValueSource(ints = {5_000, 12_000})
    void answersEveryScreenWhileEveryRowWaits(int scansPerSecond) {
        assertThat(measureScanRates(ScorerLimits.UNDECLARED, UNLIMITED, scansPerSecond, 150))
                .isEqualTo(Map.of("", scansPerSecond));
    }

    @Test
    void answersEveryScreenBelowTheCapacityOfAConnectionPool() {
        assertThat(measureScanRates(new ScorerLimits(4, 1), 4, 700, 500)).containsOnlyKeys("");
        assertThat(measureScanRates(ScorerLimits.UNDECLARED, 4, 700, 500)).containsOnlyKeys("");
    }

    /** Eight workers with four connections each score 1,067 scans/s. */
    @Test
    void refusesTheExcessOverAnUndeclaredConnectionPool() {
        Map<String, Integer> rateByErrorCode = measureScanRates(ScorerLimits.UNDECLARED, 4, 2_100, 500);

        assertThat(rateByErrorCode.get("")).isGreaterThan(960);
        assertThat(rateByErrorCode).containsOnlyKeys("", "OVERLOADED");
    }

    /** Eight workers with six calls of 30 ms each score 1,600 scans/s. */
    @Test
    void refusesTheExcessOverTheDeclaredConcurrency() {
        Map<String, Integer> rateByErrorCode = measureScanRates(new ScorerLimits(6, 1), UNLIMITED, 3_200, 500);

        assertThat(rateByErrorCode.get("")).isBetween(1_440, 1_760);
        assertThat(rateByErrorCode).containsOnlyKeys("", "OVERLOADED");
    }

    /** Offers screens of four scans to a scorer that waits 30 ms, and counts the scans of the third second by error code. */
    private static Map<String, Integer> measureScanRates(
            ScorerLimits limits, int connectionCount, int scansPerSecond, int deadlineMs) {
        var cluster = new TestCluster(1, "adaptive", Map.of(), 20_000);
        cluster.scorerLimits = limits;
        Map<Processor, Queue<Long>> releaseNanosByWorker = new HashMap<>();
        cluster.beforeScoring = (_, processor) -> {
            long nowNanos = cluster.scheduler.nanoTime();
            Queue<Long> releaseNanos = releaseNanosByWorker.computeIfAbsent(processor, _ -> new ArrayDeque<>());
            long endNanos = Math.max(nowNanos, releaseNanos.size() < connectionCount ? 0 : releaseNanos.remove())
                    + MILLISECONDS.toNanos(30);
            releaseNanos.add(endNanos);
            processor.sleep(endNanos - nowNanos);
        };
        var scans = TestCluster.createScans(3 * scansPerSecond);
        List<Long> requestIds = new ArrayList<>();
        for (int start = 0; start < scans.size(); start += 4) {
            requestIds.add(cluster.screen(scans.subList(start, start + 4), deadlineMs));
            cluster.scheduler.runFor(Duration.ofSeconds(4).dividedBy(scansPerSecond));
        }
        return requestIds.stream()
                .skip(scansPerSecond / 2)
                .collect(Collectors.toMap(
                        requestId -> cluster.await(requestId).getFailure().getCode(), _ -> 4, Integer::sum));
    }

    /** The scorer waits on one of each {@code rowInterval} rows. */
    private static long countAnswers(int waitMs, int rowInterval) {
        TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());

        cluster.beforeScoring = (scan, processor) -> {
            if (Integer.parseInt(scan.id()) % rowInterval == 0) {
                processor.sleep(MILLISECONDS.toNanos(waitMs));
            }
        };
        var scans = TestCluster.createScans(SCANS_PER_SCREEN * (WARM_UP_SCREEN_COUNT + SCREEN_COUNT));
        List<Long> requestIds = new ArrayList<>();
        for (int start = 0; start < scans.size(); start += SCANS_PER_SCREEN) {
            requestIds.add(cluster.screen(scans.subList(start, start + SCANS_PER_SCREEN), 500));
            cluster.scheduler.runFor(Duration.ofMillis(requestIds.size() <= WARM_UP_SCREEN_COUNT ? 12 : 3));
        }
        return requestIds.stream()
                .skip(WARM_UP_SCREEN_COUNT)
                .filter(requestId -> cluster.await(requestId).hasResult())
                .count();
    }
}
