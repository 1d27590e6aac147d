package io.shunt.query.execution.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartStatisticsTest {
    private final PartStatistics statistics = new PartStatistics();

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "5, 4", "100, 75"})
    void findsStragglersOnlyOnceMostPartsHaveFinished(int partCount, int expectedFinishedCount) {
        IntStream.range(0, partCount).forEach(_ -> statistics.addPart());

        for (int index = 0; index < expectedFinishedCount; index++) {
            assertThat(statistics.awaitsOnlyStragglers()).isFalse();
            statistics.recordResult(index, 0, 1);
        }

        assertThat(statistics.awaitsOnlyStragglers()).isTrue();
    }

    @Test
    void countsTheRootsStallOnceInTheUsualLatency() {
        IntStream.range(0, 3).forEach(_ -> statistics.addPart());

        statistics.recordResult(4, 0, 1);
        statistics.recordResult(40, 30, 1);

        assertThat(statistics.getTypicalLatencyNanos()).isEqualTo(10);
        assertThat(statistics.getUsualLatencyNanos()).isEqualTo(45);
    }
}
