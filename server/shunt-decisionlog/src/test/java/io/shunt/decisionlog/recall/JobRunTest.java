package io.shunt.decisionlog.recall;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobRunTest {
    @ParameterizedTest
    @CsvSource({"0, 805, 1", "4, 805, 4", "3600, 14, 10", "3600, 300, 30", "3600, 3200, 60"})
    void checkpointsAreRarerInALongRunAndALargeCluster(long ageSeconds, int memberCount, long expectedSeconds) {
        assertThat(JobRun.computeCheckpointIntervalNanos(SECONDS.toNanos(ageSeconds), memberCount))
                .isEqualTo(SECONDS.toNanos(expectedSeconds));
    }
}
