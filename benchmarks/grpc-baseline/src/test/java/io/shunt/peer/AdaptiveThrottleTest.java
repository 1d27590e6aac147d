package io.shunt.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AdaptiveThrottleTest {
    private static final int QUERY_COUNT = 1_000;

    private final AdaptiveThrottle throttle = new AdaptiveThrottle(new SplittableRandom(1), 1.3);

    @Test
    void admitsEveryQueryWhileQueriesSucceed() {
        assertThat(countAdmittedQueries(true)).isEqualTo(QUERY_COUNT);
    }

    @Test
    void refusesMostQueriesWhileTheyFailAndThenRecovers() {
        assertThat(countAdmittedQueries(false)).isBetween(QUERY_COUNT / 10, QUERY_COUNT / 3);

        countAdmittedQueries(true);

        assertThat(countAdmittedQueries(true)).isEqualTo(QUERY_COUNT);
    }

    private int countAdmittedQueries(boolean isSuccess) {
        int admittedCount = 0;
        for (int index = 0; index < QUERY_COUNT; index++) {
            if (throttle.tryAdmit()) {
                admittedCount++;
                throttle.recordOutcome(isSuccess);
            }
        }
        return admittedCount;
    }
}
