package io.shunt.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DelayEstimatorTest {
    private static final long CLOCK_OFFSET_NANOS = SECONDS.toNanos(86_400);

    private final DelayEstimator estimator = new DelayEstimator();

    @Test
    void reportsExcessOverTheFastestFrameWhateverTheClockOffset() {
        assertThat(estimateMillis(0, 5)).isZero();
        assertThat(estimateMillis(10, 1)).isZero();
        assertThat(estimateMillis(20, 301)).isBetween(299.9, 300.0);
    }

    @Test
    void keepsReportingLastingDelay() {
        estimateMillis(0, 1);
        IntStream.range(1, 1_000).forEach(index -> estimateMillis(10L * index, 51));

        assertThat(estimateMillis(10_000, 51)).isBetween(47.0, 50.0);
    }

    @Test
    void absorbsClockDriftOf100Ppm() {
        for (int index = 0; index < 1_000; index++) {
            assertThat(estimateMillis(10_000L * index, index)).isZero();
        }
    }

    private double estimateMillis(long sentMillis, long transitMillis) {
        return estimator.estimateDelayNanos(
                        CLOCK_OFFSET_NANOS + MILLISECONDS.toNanos(sentMillis),
                        MILLISECONDS.toNanos(sentMillis + transitMillis))
                / 1e6;
    }
}
