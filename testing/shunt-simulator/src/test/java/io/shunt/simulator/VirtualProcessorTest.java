package io.shunt.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.VirtualScheduler;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VirtualProcessorTest {
    /** The first second supplies 10 ms of it, and the remainder takes 400 ms. */
    private static final long WORK_NANOS = MILLISECONDS.toNanos(210);

    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private final long startNanos = scheduler.nanoTime();
    private final AtomicBoolean finished = new AtomicBoolean();

    @BeforeEach
    void lowerCpuLimitForOneSecond() {
        loop.setCpuLimit(0.01);
        scheduler.schedule(SECONDS.toNanos(1), () -> loop.setCpuLimit(0.5));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void appliesARaisedCpuLimitToARunningSlice(int threadCount) {
        var processor = new VirtualProcessor(scheduler, loop, threadCount, /* wakeUpNanos= */ 80_000);
        loop.execute(() -> processor.run(() -> processor.burn(WORK_NANOS), WORK_NANOS, () -> finished.set(true)));

        assertFinishTime();
    }

    @Test
    void appliesARaisedCpuLimitToARunningStep() {
        var processor = new VirtualProcessor(scheduler, loop, 0, /* wakeUpNanos= */ 80_000);
        processor.runIsolated(
                _ -> {
                    processor.burn(WORK_NANOS);
                    return false;
                },
                () -> finished.set(true));

        assertFinishTime();
    }

    @Test
    void runsNoTimerDuringAnInlineSlice() {
        var processor = new VirtualProcessor(scheduler, loop, 0, /* wakeUpNanos= */ 80_000);
        loop.schedule(MILLISECONDS.toNanos(1), () -> finished.set(true));
        loop.execute(() -> processor.run(() -> processor.burn(WORK_NANOS), WORK_NANOS, () -> {}));

        assertFinishTime();
    }

    private void assertFinishTime() {
        scheduler.runUntil(finished::get, startNanos + SECONDS.toNanos(60));
        assertThat(NANOSECONDS.toMillis(scheduler.nanoTime() - startNanos)).isBetween(1_390L, 1_650L);
    }
}
