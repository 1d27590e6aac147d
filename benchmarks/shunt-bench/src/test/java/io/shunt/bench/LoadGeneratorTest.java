package io.shunt.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadGeneratorTest {
    @ParameterizedTest
    @CsvSource({"2, 8500, 32, true", "2, 8500, 4, false", "8, 160000, 32, false"})
    void allowsRealTimePriorityOnlyForFewThreadsThatAreMostlyIdle(
            int threadCount, double scansPerSecond, int processorCount, boolean expected) {
        assertThat(LoadGenerator.allowsRealTimePriority(threadCount, scansPerSecond, processorCount))
                .isEqualTo(expected);
    }
}
