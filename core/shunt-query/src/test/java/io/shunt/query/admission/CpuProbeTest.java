package io.shunt.query.admission;

import static io.shunt.query.Fixtures.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.VirtualScheduler;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CpuProbeTest {
    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private boolean hasCalmPeers = true;
    private final CpuProbe probe = new CpuProbe(loop, () -> hasCalmPeers);

    @BeforeEach
    void useTwoFifthsOfOneCore() {
        for (int index = 0; index < 2_000; index++) {
            loop.consumeCpu(4 * MILLISECOND);
            scheduler.runFor(Duration.ofMillis(10));
            probe.recordCpuTime(loop.getCpuNanos(), loop.nanoTime());
        }
    }

    @Test
    void loopThatGetsItsUsualCpuTimePassesOneWindow() {
        loop.setCpuLimit(0.5);
        long startCpuNanos = loop.getCpuNanos();
        loop.execute(probe::suspectStarvation);

        assertThat(isEverStarved(Duration.ofSeconds(5))).isFalse();
        assertThat(loop.getCpuNanos() - startCpuNanos).isBetween(10 * MILLISECOND, 40 * MILLISECOND);
    }

    @Test
    void idleLoopStaysStarvedUntilItsCpuReturns() {
        loop.setCpuLimit(0.1);
        loop.execute(probe::suspectStarvation);
        scheduler.runFor(Duration.ofMillis(650));
        for (int index = 0; index < 600; index++) {
            assertThat(probe.isStarved()).isTrue();
            scheduler.runFor(Duration.ofMillis(100));
        }

        loop.setCpuLimit(1);
        scheduler.runFor(Duration.ofMillis(800));

        assertThat(isEverStarved(Duration.ofSeconds(5))).isFalse();
    }

    @Test
    void loopThatStaysSlowIsTriedAgainInTheEnd() {
        loop.setSlowdown(10);
        loop.execute(probe::suspectStarvation);
        assertThat(isEverStarved(Duration.ofSeconds(1))).isTrue();

        scheduler.runFor(Duration.ofMinutes(10));

        assertThat(probe.isStarved()).isFalse();
    }

    @Test
    void usesNoCpuTimeOnceItsPeersAreBusyToo() {
        loop.setCpuLimit(0.1);
        loop.execute(probe::suspectStarvation);
        assertThat(isEverStarved(Duration.ofSeconds(1))).isTrue();

        hasCalmPeers = false;
        long cpuNanos = loop.getCpuNanos();

        assertThat(isEverStarved(Duration.ofSeconds(5))).isFalse();
        assertThat(loop.getCpuNanos()).isEqualTo(cpuNanos);
    }

    private boolean isEverStarved(Duration duration) {
        boolean isStarved = false;
        for (int index = 0; index < duration.toMillis(); index += 10) {
            scheduler.runFor(Duration.ofMillis(10));
            isStarved |= probe.isStarved();
        }
        return isStarved;
    }
}
