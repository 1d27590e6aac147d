package io.shunt.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.runtime.Cancellable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SimulatedEventLoopTest {
    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private final List<Long> values = new ArrayList<>();

    @Test
    void runsTimersByTimeThenSubmissionAndSkipsCancelledOnes() {
        SplittableRandom random = new SplittableRandom(1);
        List<Long> expected = new ArrayList<>();
        for (int index = 0; index < 10_000; index++) {
            long delayNanos = random.nextLong(100);
            long sortKey = delayNanos * 10_000 + index;
            Cancellable timer = loop.schedule(delayNanos, () -> values.add(sortKey));
            if (random.nextInt(4) == 0) {
                expected.add(sortKey);
            } else {
                timer.cancel();
            }
        }
        scheduler.runFor(Duration.ofNanos(100));
        assertThat(values).isEqualTo(expected.stream().sorted().toList());
    }

    @Test
    void cancelsTimerThatExpiredDuringPause() {
        loop.pause();
        Cancellable timer = loop.schedule(1, () -> values.add(1L));
        loop.schedule(2, () -> values.add(2L));
        scheduler.runFor(Duration.ofNanos(10));
        timer.cancel();
        loop.resume();
        scheduler.runFor(Duration.ZERO);
        assertThat(values).containsExactly(2L);
    }

    @Test
    void delaysTimerWhileLoopIsBusy() {
        loop.setSlowdown(2);
        loop.execute(() -> loop.consumeCpu(500));
        loop.schedule(10, () -> values.add(loop.nanoTime()));
        scheduler.runFor(Duration.ofMillis(1));
        assertThat(values).containsExactly(1_000L);
    }

    @Test
    void finishesSlowedIterationAtFullSpeedOnceSlowdownEnds() {
        loop.setSlowdown(100);
        loop.pause();
        for (int index = 0; index < 100; index++) {
            loop.accept(() -> loop.consumeCpu(1_000_000));
        }
        loop.requestFlush(() -> values.add(loop.nanoTime()));
        loop.resume();
        scheduler.runFor(Duration.ofMillis(150));
        loop.setSlowdown(1);
        loop.accept(() -> values.add(-1L));
        scheduler.runFor(Duration.ofSeconds(20));
        // Two inputs take 100 ms each and 98 take 1 ms. The later input follows the iteration's flush.
        assertThat(values).containsExactly(298_000_000L, -1L);
    }

    @Test
    void holdsInputUntilItsDeferralEndsAndRunsTimersMeanwhile() {
        loop.deferInput(1_000);
        scheduler.schedule(10, () -> loop.accept(() -> values.add(loop.nanoTime())));
        loop.schedule(5, () -> values.add(-loop.nanoTime()));
        scheduler.schedule(2_000, () -> loop.accept(() -> values.add(loop.nanoTime())));
        scheduler.runFor(Duration.ofMillis(1));
        assertThat(values).containsExactly(-5L, 1_000L, 2_000L);
    }

    @Test
    void handlesDeferredInputInOrderBeforeTheTimerThatEndsTheDeferral() {
        loop.deferInput(1_000);
        loop.schedule(1_000, () -> values.add(3L));
        scheduler.schedule(10, () -> loop.accept(() -> values.add(1L)));
        scheduler.schedule(20, () -> loop.accept(() -> values.add(2L)));
        scheduler.runFor(Duration.ofMillis(1));
        assertThat(values).containsExactly(1L, 2L, 3L);
    }

    @Test
    void countsElapsedTimeOfItsOwnWorkAsBusy() {
        loop.setSlowdown(2);
        loop.execute(() -> loop.consumeCpu(500));
        loop.recordOtherThreadCpu(70);
        scheduler.runFor(Duration.ofMillis(1));
        assertThat(loop.getBusyNanos()).isEqualTo(1_000);
    }

    @Test
    void runsBackgroundItemsOneAtATime() {
        var executor = new SimulatedBackgroundExecutor(loop, () -> 100);
        executor.submit(loop::nanoTime, values::add, _ -> values.add(-1L));
        executor.submit(() -> Long.parseLong("invalid"), values::add, _ -> values.add(-1L));
        executor.submit(loop::nanoTime, values::add, _ -> values.add(-1L));
        scheduler.runFor(Duration.ofMillis(1));
        assertThat(values).containsExactly(100L, -1L, 300L);
    }
}
