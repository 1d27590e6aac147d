package io.shunt.node.server;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.shunt.protocol.runtime.BackgroundExecutor;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacedExecutorTest {
    private static final double CORES = 0.5;

    private double queryUtilization = 1;
    private long cpuNanos;
    private long pausedNanos;
    private final PacedExecutor executor = new PacedExecutor(
            new DirectExecutor(), CORES, () -> cpuNanos + pausedNanos, () -> cpuNanos, nanos -> pausedNanos += nanos);

    private static final class DirectExecutor implements BackgroundExecutor {
        @Override
        public <T> void submit(Callable<T> work, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
            onSuccess.accept(Assertions.assertDoesNotThrow(work::call));
        }
    }

    @Test
    void doesNotPauseShortWork() {
        assertThat(measurePauseNanos(2)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, 0.25", "0.65, 0.25", "0.5, 0.4"})
    void holdsLongWorkToTheIdleShareOrTheMinimum(double utilization, double expectedShare) {
        queryUtilization = utilization;
        double workNanos = MILLISECONDS.toNanos(60);
        assertThat(workNanos / (workNanos + measurePauseNanos(60)))
                .isCloseTo(expectedShare * CORES, withinPercentage(10));
    }

    @Test
    void boundsThePausesOfEachItem() {
        for (int item = 0; item < 2; item++) {
            assertThat(measurePauseNanos(1_000))
                    .isBetween(PacedExecutor.MAX_TOTAL_PAUSE_NANOS * 9 / 10, PacedExecutor.MAX_TOTAL_PAUSE_NANOS);
        }
    }

    private long measurePauseNanos(int workMillis) {
        long initialPausedNanos = pausedNanos;
        executor.submit(
                () -> {
                    for (int step = 0; step < 1_000 * workMillis; step++) {
                        cpuNanos += MICROSECONDS.toNanos(1);
                        executor.pace(queryUtilization);
                    }
                    return workMillis;
                },
                _ -> {},
                Assertions::fail);
        return pausedNanos - initialPausedNanos;
    }
}
