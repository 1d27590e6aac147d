package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.testkit.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
    void knownIssueAnswersEveryScreenWhileTheScorerWaitsLongOnSomeRows() {
        long answerCount = countAnswers(30, 5);

        assertThat(answerCount).isGreaterThan(SCREEN_COUNT / 3);
        KnownIssue.expectFailure(
                "answers", () -> assertThat(answerCount).as("answers").isEqualTo(SCREEN_COUNT));
    }

    /** The scorer waits on one of each {@code rowInterval} rows. */
    private static long countAnswers(int waitMs, int rowInterval) {
        TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());
        cluster.workers.values().forEach(worker -> worker.processor.enableBlockedTime());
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
