package io.shunt.query.admission;

import static io.shunt.query.Fixtures.CONFIG;
import static io.shunt.query.Fixtures.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.shunt.protocol.CoordinatorRouting;
import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.VirtualScheduler;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadMeterTest {
    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private final LoadMeter meter = new LoadMeter(loop, CONFIG, () -> false);

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.3, 0.9})
    void loadIsTheBusyShareWithoutStalls(double busyShare) {
        assertThat(measureLoad(1_000, busyShare, 0)).isCloseTo(busyShare, within(0.04));
    }

    @Test
    void lastingStallsAreAnOverloadThatDecaysWhenIdle() {
        assertThat(measureLoad(1_000, 0.1, 0.8)).isGreaterThan(CoordinatorRouting.STALLING_LOAD);
        assertThat(measureLoad(3_000, 0, 0)).isLessThan(0.5);
        assertThat(measureLoad(10_000, 0, 0)).isLessThan(0.01);
    }

    @Test
    void ticksThatItsOwnWorkDelaysAreNoStalls() {
        for (int index = 0; index < 100; index++) {
            loop.consumeCpu(8 * MILLISECOND);
            scheduler.runFor(Duration.ofMillis(10));
            meter.recordTick(8 * MILLISECOND);
            assertThat(meter.getLoad(loop.nanoTime())).isLessThan(1);
        }
    }

    @Test
    void oneStallIsNoFullLoad() {
        meter.recordTick(28 * MILLISECOND);

        assertThat(measureLoad(1, 0, 0)).isLessThan(0.7);
    }

    @Test
    void externalLoadEndsWithItsCause() {
        meter.setExternalLoad(100);
        assertThat(measureLoad(10, 0, 0)).isGreaterThan(CoordinatorRouting.STALLING_LOAD);

        meter.setExternalLoad(0);
        assertThat(measureLoad(1, 0, 0)).isZero();
    }

    private double measureLoad(int durationMillis, double busyShare, double stallShare) {
        double load = 0;
        for (int index = 0; index < durationMillis; index++) {
            meter.recordTick(2 * CONFIG.tickNanos + (long) (stallShare * MILLISECOND));
            loop.consumeCpu((long) (busyShare * MILLISECOND));
            scheduler.runFor(Duration.ofMillis(1));
            load = meter.getLoad(loop.nanoTime());
        }
        return load;
    }
}
