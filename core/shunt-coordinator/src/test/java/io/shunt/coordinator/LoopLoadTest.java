package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.VirtualScheduler;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopLoadTest {
    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private final LoopLoad load = new LoopLoad(loop);

    @ParameterizedTest
    @CsvSource({"0, 0, 0", "0.3, 0, 0.3", "0.9, 6, 0.9", "0.1, 6, 0.5", "0.1, 24, 2"})
    void loadIsTheBusyShareOrTheMeanWaitIfThatIsHigher(double busyShare, long delayMillis, double expectedLoad) {
        runRequests(1_000, busyShare, delayMillis);

        assertThat(getLoad()).isCloseTo(expectedLoad, within(0.04));
    }

    @Test
    void loadDecaysWhenIdle() {
        runRequests(1_000, 0.9, 24);
        for (int sample = 0; sample < 15; sample++) {
            scheduler.runFor(Duration.ofMillis(200));
            getLoad();
        }

        assertThat(getLoad()).isLessThan(0.01);
    }

    @Test
    void oneLateRequestIsNoFullLoad() {
        runRequests(1, 0, 24);

        assertThat(getLoad()).isLessThan(0.7);
    }

    @Test
    void isBackloggedOnlyWhileEveryRequestHasWaitedForLong() {
        runRequests(10, 0, 0);
        runRequests(190, 0, 20);
        assertThat(load.isBacklogged(loop.nanoTime())).isFalse();

        runRequests(20, 0, 20);
        assertThat(load.isBacklogged(loop.nanoTime())).isTrue();

        runRequests(1, 0, 0);
        assertThat(load.isBacklogged(loop.nanoTime())).isFalse();
    }

    @Test
    void singleStallIsNoBacklog() {
        runRequests(10, 0, 0);
        scheduler.runFor(Duration.ofMillis(500));
        runRequests(10, 0, 500);

        assertThat(load.isBacklogged(loop.nanoTime())).isFalse();
    }

    private double getLoad() {
        return load.getLoad(loop.nanoTime());
    }

    /** Records one request each millisecond. */
    private void runRequests(int count, double busyShare, long delayMillis) {
        for (int index = 0; index < count; index++) {
            load.recordRequest(MILLISECONDS.toNanos(delayMillis), loop.nanoTime());
            loop.consumeCpu((long) (busyShare * 1_000_000));
            scheduler.runFor(Duration.ofMillis(1));
        }
    }
}
