package io.shunt.decisionlog.recall;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupStepsTest {
    /** Each candidate takes 10 ms. */
    @ParameterizedTest
    @CsvSource({"0, 600", "7000, 1400", "30000, 1000"})
    void stepSizeSettlesWhateverTheLoadOfTheChangedRulesTakes(long loadMillis, int expectedCount) {
        int count = 500;

        for (int step = 0; step < 10; step++) {
            count = GroupSteps.computeCandidateCount(
                    count, MILLISECONDS.toNanos(loadMillis + 10L * count), MILLISECONDS.toNanos(loadMillis));
        }

        assertThat(count).isBetween(expectedCount, expectedCount + 1);
    }
}
