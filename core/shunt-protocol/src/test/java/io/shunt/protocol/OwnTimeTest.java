package io.shunt.protocol;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.runtime.OwnTime;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OwnTimeTest {
    /** The cases are a call that computes, sleeps, lacks a core, and sleeps through pauses of its process. */
    @ParameterizedTest
    @CsvSource({"20, 20, false, 220", "20, 0, true, 220", "20, 2, false, 40", "1000, 0, true, 420"})
    void countsOnlyWhatTheCallHasUsed(long intervalMillis, long cpuMillis, boolean isWaiting, long expectedMillis) {
        var ownTime = new OwnTime();
        long ownNanos = 0;

        for (int index = 0; index <= 10; index++) {
            ownNanos = ownTime.addSample(
                    MILLISECONDS.toNanos(index * intervalMillis), MILLISECONDS.toNanos(index * cpuMillis), isWaiting);
        }

        assertThat(ownNanos).isEqualTo(MILLISECONDS.toNanos(expectedMillis));
    }
}
