package io.shunt.query.admission;

import static io.shunt.query.Fixtures.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.VirtualScheduler;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StallMonitorTest {
    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private final StallMonitor monitor = new StallMonitor(loop);

    @ParameterizedTest
    @CsvSource({"40, 40, true", "20, 180, false", "8, 2, false", "1000, 1000, false"})
    void onlyFrequentLongStallsCount(long stallMillis, long gapMillis, boolean isStalling) {
        recordStalls(stallMillis, gapMillis);

        assertThat(monitor.isStalling()).isEqualTo(isStalling);
    }

    @Test
    void recoversWithoutTicksOnceTheStallsEnd() {
        recordStalls(40, 40);
        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(monitor.isStalling()).isTrue();

        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(monitor.isStalling()).isFalse();
    }

    @Test
    void samplesTheStallsOfAnIdleLoopAfterTicksHaveSeenAFew() {
        for (int index = 0; index < 40; index++) {
            scheduler.runFor(Duration.ofMillis(40));
            loop.pause();
            scheduler.runFor(Duration.ofMillis(40));
            loop.resume();
            if (index % 4 == 0) {
                monitor.recordDelay(40 * MILLISECOND);
            }
        }

        assertThat(monitor.isStalling()).isTrue();
    }

    private void recordStalls(long stallMillis, long gapMillis) {
        for (int index = 0; index < 40; index++) {
            scheduler.runFor(Duration.ofMillis(gapMillis + stallMillis));
            monitor.recordDelay(stallMillis * MILLISECOND);
        }
    }
}
