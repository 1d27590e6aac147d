package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.worker.scoring.ScorerLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockingScorerTest {
    private static final int WARM_UP_SCREEN_COUNT = 100;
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

    @Test
    void answersEveryScreenAt5000ScansPerSecondWhileEveryRowWaits() {
        assertThat(measureScanRates(ScorerLimits.UNDECLARED, 5_000, 150)).isEqualTo(Map.of("", 5_000));
    }

    /** Eight workers with six calls of 30 ms each score 1,600 scans/s. */
    @Test
    void refusesTheExcessOverTheDeclaredConcurrency() {
        Map<String, Integer> rateByErrorCode = measureScanRates(new ScorerLimits(6, 1), 3_200, 500);

        assertThat(rateByErrorCode.get("")).isBetween(1_440, 1_760);
        assertThat(rateByErrorCode).containsOnlyKeys("", "OVERLOADED");
    }

    /** Offers screens of four scans to a scorer that waits 30 ms, and counts the scans of the third second by error code. */
    private static Map<String, Integer> measureScanRates(ScorerLimits limits, int scansPerSecond, int deadlineMs) {
        var cluster = new TestCluster(1, "adaptive", Map.of(), 20_000);
        cluster.scorerLimits = limits;
        cluster.beforeScoring = (_, processor) -> processor.sleep(MILLISECONDS.toNanos(30));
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
